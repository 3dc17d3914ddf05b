# The wait for silent meters ran from their own last bytes

**Found by** the measurement on three servers, where silent dropouts [sealed 21 s after the last upload](../where-the-time-goes.md) instead of 13 s, and by a reading of the promise's history.

**How it showed.** [Evidence per meter](../evidence-per-meter.md) counted a silent meter's 20 s from its last byte, and narrowed the promise to match. Two rules then restarted that time when silent meters returned, so the wait depended on the meters' load.

**Cause.** A meter can compute for long after its last byte, so that byte does not date the start of its absence. A build that printed the counts showed this in `reference.toml` with silent dropouts, on four cores:

| Meters | Returns from silence | The 20 s ran from | Last upload to seal, s |
|---|---|---|---|
| 2,000 | 6, below 0.5% | Each meter's last byte | 17 to 18 |
| 2,000, on busier cores | 625 | The last return | 20 |
| 5,000 | 2,754, which began before the kill | The last return | 20 |

The returning meters had waited for a core after their key. So the restart caused the longer wait, and it was needed: their last bytes were over 6 s old while their links still worked. The last run also missed 3.0% of its roster,
and each further 0.1% adds a second to those 20 s. That can explain the 21 s, but the counts of the three servers were not recorded.

The restart did not cover every case. If only the absent meters compute for long, none returns before the seal, and an absence of 12 s cuts them off.

**Fix.** While over 0.5% are silent, the quiet period is 20 s from the last upload, as before that change. Both rules for returns are gone, and the promise has its earlier wording. It again covers meters with a turn, for which the uploads stay open until the window ends.
It still assumes 10 kbit/s: a slower meter needs [a longer timeout](charged-meter-behind-a-long-queue.md) to finish at all, and no server knows its rate.

The alternative was to remove only the restart. That gives 13 s on three servers, but keeps the narrower promise and loses the meters of a starved host. No rule has both, because the two cases differ only after the seal.

**Test.** `TestEvidenceOfAMeterSetsTheWait`, `TestRetryTimeOfSilentMetersRunsFromTheLastUpload` and `TestKilledReplicaIsRememberedByMeter`.

**Cost.** In `reference.toml` with 2,000 meters, the seal followed the last upload by about 1 s with ordinary dropouts, 20 s with silent ones and 42 s with 14%, of which only the second can have changed. A round in which few meters returned now waits up to 19 s longer, if its silent meters are old. The runs on three servers already waited 20 s.
