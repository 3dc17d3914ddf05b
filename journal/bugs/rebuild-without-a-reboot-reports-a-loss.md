# A rebuild without a reboot reports a loss in round 0 of task 0

**Finder.** An independent model that tested the operator's tools. The documented rebuild and restore worked, but `status` was `halted` and asked to restore what is outdated.

**Cause.** `--bootstrap` keeps the machine's witness, so the new groups record a loss before their first task.

**Fix.** None. Discarding the witness would also hide a mistaken bootstrap, and `operator resume` clears the halt.

**Test.** `TestKnownIssueRebuildWithoutARebootReportsALoss`.

**Cost.** The status misleads the operator until training is resumed.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
