# A register that is unavailable every night voids the outer hours

**Finder.** An independent model that tested the reader. A file that ended at 06:00 lost its newest 13 hours. It is a regression since b7c98d8.

**Cause.** Missing values at an edge count as an outage, even if the register was idle during all its other ones.

**Fix.** None was attempted.

**Test.** `TestKnownIssueNightlyUnavailableRegisterVoidsOuterHours` shows it, with a control.

**Cost.** The hours are missing, with a warning. The newest ones return with the next reading.
