# An installed register voids earlier hours

**Finder.** An independent model that tested the reader. Either form voided 1,440 of 2,160 hours, where at most 2 had been missing. It is a regression since b7c98d8.

**Cause.** Both set `startsMissing`, which marks an outage without the limit of 7 days.

**Fix.** None was attempted. A sensor's outage at the start of a file can look the same.

**Test.** `TestKnownIssueInstalledRegisterVoidsEarlierHours` shows it, with a control.

**Cost.** The hours are missing, with a warning.
