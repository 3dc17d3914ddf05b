# Silent faults kept a healthy meter out for a day

**Finder.** An independent model that reviewed the limits.

**How it showed.** In a unit test, a meter whose link was silent during four uploads still stayed out 23 hours later.

**Cause.** A very slow link times out like a silent one, so both [counted as late](server-faults-counted-as-lateness.md). Only a charged upload could show that the link was fast.

**Fix.** If interrupted uploads complete the count, the meter waits for an hour, checks in, and measures its uplink with the probe of the turns before its charge. It uploads if the estimate is under 8 s, and otherwise withdraws.
A slow probe or another lost upload quadruples the wait, up to the day. Two uninterrupted late uploads, or a measured slow rate, still mean a day.
The ledger's format is unchanged: a byte time of zero, which no release has written, marks the wait, and the phase time holds its length. None of the inputs depends on the readings.

| Link after four interrupted uploads | Charged again before the fix, in hours | After it |
|---|---|---|
| Recovered | 24 | 1 |
| 32 kbit/s | 24 | 24, with uncharged probes at 1, 4 and 16 |
| Fast, but every upload is lost | 24, 48 | 1, 5, 21, 45, 69 |

**Rejected.**

| Option | Why not |
|---|---|
| Not counting interrupted uploads | A very slow link would pay in every round |
| A shorter wait without a probe | That link would pay three more times on its first day |
| A probe in every round, without a wait | A link that passes it and loses every upload would spend the whole budget |
| A probe without a check-in | A shard answers probes only during the uploads, and would take the waiting meter for one of the roster |

**Cost.** A fast link that keeps losing uploads pays three more times on its first day. A slow one is a dropout of three rosters. A restart keeps the wait, but forgets the count, as it did before.

**Tests.** `TestMeterProbesItsLinkAfterInterruptedUploads` has the table in virtual time, and `TestMeterReturnsAfterInterruptedUploadsIfItsLinkIsFast` runs a whole meter. Both fail without the fix.
