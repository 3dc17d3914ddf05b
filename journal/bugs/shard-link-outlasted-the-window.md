# The failure of a shard's public link outlasted the upload window

**Found by** a tester who reviewed [the pause without key holders](uplink-outage-outlasted-the-window.md), and looked for the same mistake elsewhere.

**How it showed.** With 200 of 400 meters receipted and the others charged, all packets between the meters and one shard's replicas were dropped for 130 s, in a window of 60 s.
The key holders still reached the coordinator. With one shard, the round was refused, and its 200 receipted updates had no result. With two, it was sealed with 93 meters charged
and without a receipt, and then waited in the attestation for the same link.

**Cause.** The window ran while the shard had a leader and the coordinator had its key holders. Neither shows that a meter reaches the shard.

**Fix.** The leader follows each replica's count of requests. Meters poll their shard at least every 30 s, and prompt verifiers follow its records, so 36 s without any request at a shard that lacks uploads are an outage.
After the window, a seal also needs a request within the last 6 s. Both runs now publish 400 of 400.

| Option | Result |
|---|---|
| Silence alone | Chosen. It needs no new message or field. A round with 35% dropouts is still refused at its window |
| Above the minimum, only if most finished meters are also unreachable | Built first. If only the shard's packets are dropped, the meters close their connections, and 7 of 200 showed as unreachable, for under 20 s. A large roster's finished meters have no connections at all |
| Unreachable meters alone | Not built: a restart of the shard erases that evidence, and a fleet that has lost half of its meters looks the same |
| Key holders report whether they reach their shard | Not built: it changes the wire format, and released meters would report nothing |

**Cost.** A seal after the window can wait up to 30 s for the next poll. If a shard never has another request, the uploads last for `round-timeout`, or three quarters of it with the minimum. The attestation would have waited for that link too.

**What remains.** The first 36 s of an outage count toward the window. One meter that still reaches the shard hides the failure of the others' link.
[A later rule](window-ended-the-wait-for-absent-meters.md) keeps the receipts and the quiet period in both cases.

**Test.** `TestUploadWindowExcludesTheFailureOfAShardsPublicLink` in `internal/server/coordinator` fails without the fix in five of its seven cases. The others are controls with dropouts.
