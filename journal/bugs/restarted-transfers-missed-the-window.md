# Transfers that a failure had restarted missed the window

**Found by** a tester of the core in one run, and repeated by another.

**How it showed.** Of 600 meters, 150 shared 320 kbit/s. Their bundle was too small for a measurement, so they had no turns. The window had six minutes. During the uploads, the servers lost
power for 30 s, one machine failed for 40 s, and the segment for 30 s. The two runs charged 103 and 80 meters without a receipt. Without faults, none was.

**Cause.** A meter charges if its upload fits the rest of the window. A replica keeps partial uploads only in memory, so the power cut restarted all of them, and the machine's failure a third.
The clock excluded the outage itself, and not the time of the lost bytes. The uploads of a full segment end almost together, so few had finished at the end of the window's extra twelfth, and
the phase looked stalled although about 55 charged meters were sending.

**Fix.** While over 1.5% of the roster are charged and pending, the window and its twelfth count again from the last start or failure of a shard's replica. The leader derives that time from the replicas'
uptimes, so it survives the coordinator's own restart. Two runs with the same faults now charge no meter without a receipt, and have 585 and 581 receipts instead of 480 and 498.

| Option | Result |
|---|---|
| Count the window again from a replica's failure | Chosen. A stolen meter cannot cause that failure |
| Wait for charged meters without a limit | Not built: stolen meters that send slowly would hold every round for 45 minutes |
| Charge fewer meters | Not built: no reserve covers a failure just before the end |

**Cost.** Those uploads took about 13 minutes instead of 8. After each failure, slow or stolen meters above 1.5% can hold the phase for another window, up to three quarters of `round-timeout`.

**What remains.** A round with turns keeps its deadline, and an outage of only the segment extends nothing. Both are [known issues](../../docs/known-issues.md#open-bugs).

**Test.** `TestTransfersThatAFailureHasRestartedGetAWholeWindow` in `internal/server/coordinator` fails without the fix in four of its six cases. The others are controls.
