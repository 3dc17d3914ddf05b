# The upload window ended the wait for absent meters

**Found by** a tester who reviewed [the pause for a shard's link](shard-link-outlasted-the-window.md).

**How it showed.** In a window of 60 s, the meters' packets to their shard were dropped from second 36 to 69. With 200 of 400 receipts, the round was refused at second 69, and those updates had no result.
With 300 receipts and a failure from second 38 to 70, it was published without 100 charged meters. Three related gaps were known: one reachable meter hid a link's failure, a pause of the slow senders
ended their extra twelfth, and a new leader did not know an earlier failure of a replica.

**Cause.** The window's end had three jobs. It limited the wait for slow senders, it cut the quiet period of absent meters from up to 270 s to 20 s, and it sealed a round without its minimum into a refusal.
Three earlier fixes had each paused the window for one kind of outage, so every outage that they did not detect still had both other effects.

**Fix.** The window keeps only its first job.

- The uploads never close below their minimum. The round waits until `round-timeout` or the share lifetime, whatever the servers can see of the cause.
- The quiet period is the same at any age. After the window, uploads below the rate of a stall do not restart it, so stolen meters cannot renew it one by one.
- The window pauses while the uploads have stalled below their minimum. Returning meters would otherwise be told of 15 s, and those on slow links would withdraw.
- Charged meters that have sent within two minutes count for the extra twelfth. A new leader counts the window again for them, as after a replica's failure.

| Option | Result |
|---|---|
| The rules above | Chosen. Both runs publish 400 of 400 |
| Hold the uploads after each silence of a shard | Not built: a fourth detector, which one reachable meter also defeats |
| Limit the quiet period to one window | Not built: the second run's meters were away for 68 s |
| Count only meters that are not pending as absent after the window | Not built: the period would vanish just when they return |
| Keep the whole period of unreachable meters after the window | 970 s in virtual time, if nearly all are unreachable. It is limited to 2 minutes there |
| Delete the detection of a silent shard | Not done: above the minimum, it covers failures that outlast the quiet period, in which the attestation would wait for the same link |

In a further run with the default schedule, 45% of 560 meters were cut off for 340 s, while the key holders and the other meters stayed reachable. It was refused with 359 receipts, and now publishes 560.

**Cost.** A round that has lost over 30% of its roster for good is abandoned after an hour, where it was refused after five minutes. `status` names the missing uploads, and `operator abandon` ends the wait.
An [earlier fix](uplink-outage-outlasted-the-window.md) had rejected that cost, and left the loss of those receipts open. A round whose uploads flow until its window ends, with 25% missing, is sealed after 497 s instead of 309 s in virtual time.
An independent tester had 400 meters upload throughout the window, except for those that withdrew uncharged. With 25% of those and 5 minutes, the round took 491 s. With 20% and 8 minutes without turns, it took 611 s instead of 489 s.
A limit of ten minutes would cut off absent meters again, and a meter has no message for its withdrawal.
A short window no longer shortens the quiet period. In single runs, the round of `thin_churn.toml` that loses 15% took 129 s instead of 51 s, and `silent_dropouts.toml` took 36 s instead of 34 s.
Rounds that close within the window are unchanged, unless they have stalled below their minimum. The simulator's own timeout is five minutes longer, for the longest quiet period.

**What remains.** Meters that are still sending after the window and its twelfth are cut off once the round has its minimum, also if a failure of their own link has restarted their transfers.

**Test.** `sealing_window_test.go` in `internal/server/coordinator` has six tests, of which five fail without the fix. The last is a control with stolen meters. `TestSimulation` now rejects every seal below the minimum.
