# Verifiers counted as absent after a power cut

**Found by** a tester who reviewed [the count of ineligible meters](absence-of-ineligible-meters.md). No release has this bug.

**How it showed.** Of 1,000 meters, a quarter were eligible and 8% dropped out. All servers lost power during the uploads, which then took 120 s although every other meter had its receipt after 10 s. The quiet period was 50 s.

**Cause.** After a shard's restart, a meter with an upload counts as absent unless it polls with its receipt. A verifier presents none before the seal, and the restart had closed the connection of its check-in.
The 59 verifiers and the dropouts together exceeded the 13% that hold the uploads.

**Fix.** The count omits the verifiers that the tickets predict, in proportion to the restarted shards. The same run's uploads take 57 s.

| Option | Result |
|---|---|
| Subtract the predicted verifiers | Chosen. The prediction's error is about 10 meters per range |
| Let verifiers present their receipts | Not built: the first 27 of a range do not poll their shard at all, and released meters would not change |
| Subtract them without a restart too | Not built: most still have the connection of their check-in then, so absent meters would be missed |

**Cost.** None was measured. With a quarter of 560 meters away for 100 s from the power cut, all 560 still get a receipt.

**Test.** `TestVerifiersAreNotAbsentAfterAShardsRestart` in `internal/server/coordinator` fails without the fix. Its second case is a control with a real absence.
