# The privacy bound is too low after a rollback that no meter reports

**Finder.** The model that fixed [the counting of refused reruns](refused-rerun-not-counted.md). If all servers reboot onto old disks, `status` omits the rounds since the copies,
unless a meter presents a receipt that its shard lacks.

**Cause.** The servers' state is one that a power cut could have left. A meter presents a receipt only until it sees the round end, and a shard ignores those of other tasks than its own.
A shard that knows of its own loss in the receipt's round records nothing more either, so that round is omitted if the coordinator's disks are from before its uploads.

**Attempts.** No rule on the servers can tell the two cases apart, by [the argument for lost receipts](loss-in-both-groups.md). Giving up the account at every reboot would remove the bound after each
power cut. Meters could present their last receipt at every check-in, which changes the wire protocol and still misses absent meters. Neither was built. Each meter enforces its own budget, so only the report is wrong.

**Test.** `TestKnownIssueUnreportedRollbackLowersThePrivacyBound`.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
