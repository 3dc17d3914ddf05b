# Turns were cut off early in some rounds, and extended others beyond ten minutes

**Found by** an independent tester of the core on real TCP links, and in a run of the simulator.

**How it showed.** With a window of six minutes and a killed machine, 14 of 27 charged turns got no receipt, although the round had over two of its ten minutes left. With eight minutes, a round took 617 s.

**Cause.** The wait for charged turns ended a twelfth after the window, whatever time the round had left. The stall rule then waited for their receipts without any limit. A turn that had paused for 6 s did not count at all, and late turns were charged for uploads that needed 1.4 times their measured rate.

**Fix.** Charged turns have [one deadline](../deadline-of-turns.md), 30 s before the round's limit, and their receipts no longer extend it. They count for two minutes after their last byte, and are charged only if they fit at the measured rate.

**Cost.** A round whose window is under eight minutes can take longer, within the ten minutes. About three points fewer of a segment's meters get a receipt.

**Tests.** `TestUploadsStayOpenForTurns`, `TestOnlyMetersWithoutATurnExtendTheDeadline`, `TestUploadsStayOpenDuringATurnsPause` and `TestMeterChargesOnlyIfItsUploadFitsTheOpenPhase`.
