# Jitter between registers voids the first hour

**Finder.** An independent model that tested the fixes of the readings reader. Two generated logs without faults, polled every 10 seconds with jitter, lost one more hour than before.

**Cause.** A register whose first reading is a second after an interval's bound lacks that interval, while another register has it. The difference counts as an outage.

**Fix.** None. A tolerance would be a new rule for the sake of one hour.

**Test.** `TestKnownIssueRegisterJitterVoidsAnEdgeHour` shows it, with a control without the delay.

**Cost.** One hour is missing, with a warning.
