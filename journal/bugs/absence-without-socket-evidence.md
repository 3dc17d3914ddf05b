# A long absence was seen only through sockets

**Found by** the developer of [the late absence's fix](late-absence-halved-the-quiet-period.md), who left it open, and by a tester whose recorded run lost 12%.

**How it showed.** 25% of the meters were away for 100 s, from when most had their receipts. The seal came before their return, and up to 10% of the roster were charged without a receipt.

**Cause.** The size of an absence followed from the unacknowledged responses on the connections of finished meters. A meter counted as present if it was deferred, if its poll had not ended, if the replicas had restarted,
or if a proxy or its own kernel still acknowledged. The simulator's capture also gave the server a pipe instead of the socket.

**Fix.** The key holders are a random sample of the roster, and poll the coordinator throughout the uploads. Each is present only for 6 s after a signed request, and its polls are held for 3 s. The absent fraction of those with an upload applies to all
meters with one. If that and the missing meters exceed 13%, the uploads stay open for up to 2 minutes without an upload. The capture now passes on the socket and the address.

| Option | Why not |
|---|---|
| Wait 2 minutes whenever over 0.5% are silent | Every round with silent dropouts would |
| The silent share of the last meters to finish | A meter that computes has an early last byte, and weak uplinks at the end of a phase look absent |
| Require a recent poll from every meter with a receipt, or from a sample | Key holders, verifiers and meters that run one round do not poll the shard. Deferrals last minutes, and short polls would fill narrowband segments |
| Key holders that have stored the latest checkpoint | That is replicated, but shows no absence that begins after the last upload |
| Add the absent key holders to the quiet period's percentage | Each dropout among them would cost an ordinary round 10 s |
| A threshold of 10% on the key holders with an upload alone | With 13% missing, an absent quarter stays below it in one round of eight |
| Count the key holders without an upload too | Dropouts of 14% would exceed that threshold in one round of five |

The sockets' evidence stays, because it also covers a fault between the meters and one shard. Missing key holders do not count toward the 0.5%, so a loss of only key holders holds nothing.

**Results.** These are single runs on four cores. In the last two, one of four processes of meters was stopped.

| Charged without a receipt | Before | After |
|---|---|---|
| `late_absence.toml` with `--history`, of 600 | 11 | 0 |
| The same from 55% of the receipts | 51 | 0 |
| The harness of `tools/stress` with 560 meters, from 80% | 28 | 0 |
| The same, and all servers lose power as the absence starts | 28 | 0 |

**Test.** `TestLongAbsenceThatOnlyKeyHoldersShowEndsBeforeTheSeal`, the others of `coordinator/absence_test.go`, `TestCapturedConnectionHasTheSocketAndTheAddressOfItsClient` and `scenarios/late_absence.toml`.

**Cost.** In `reference.toml` with 2,000 meters, the seal followed the last upload by about 1 s with ordinary dropouts and by 41 s with 14%, as before. Silent dropouts had no hold either.
By the binomial distribution, dropouts of 14% reach the threshold in about one round of 45, which then waits 120 s instead of 40. So does a round with ordinary dropouts that loses over a tenth of its key holders for good after their uploads.
After a long fault, the seal also waits for the key holders' backoff, which was not measured with dropouts. An idle key holder sends a request every 3 s instead of every 30. The upload evidence, which is new since release 39375743, has a further field.

**What remains.** The sample misses an absent quarter with a probability of at most 0.21%, unless that quarter [checks in late](late-check-ins-have-no-key-holders.md). An absence of under 13% has only the quiet period. The sample has [no ineligible meters](absence-of-ineligible-meters.md).
