# Elections of the coordinator hold a roster

**Finder.** An independent model that tested [the wait for a bootstrapped shard](bootstrapped-shard-wait-cut-short.md). Each machine of the coordinator had rebooted once, and its leader restarted every 40 s in the first round.
The roster was still open after 240 s, with a round timeout of 150 s, because restarts shorten the timeline. Before that wait, the round was published after 44 s.

**Cause.** The window starts again in each term, unless the last endorsed round has receipts of the shard. A shard without such receipts therefore also waits in later rounds.

**Fix.** None. The window's progress would have to be in the log, which changes a stored format. The rule stays, because without it an election loses receipted updates.

**Test.** `TestKnownIssueCoordinatorElectionsHoldTheRoster`.

**Cost.** The round waits until one term lasts 60 to 150 s. No meter is charged meanwhile.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
