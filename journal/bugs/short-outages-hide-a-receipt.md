# Short outages of a bootstrapped shard can hide a lost receipt

**Finder.** An independent model that read [the wait for a bootstrapped shard](bootstrapped-shard-wait-cut-short.md). It was not run with real processes.

**Cause.** The coordinator's window adds up the shard's available time, and a meter presents its receipt only every 30 to 120 s. The window can end although an outage has covered each attempt of every holder.

**Fix.** None. If each outage restarted the window, failing polls could hold a round indefinitely. A complete fix tells the shard of the coordinator's reboot, which changes formats.

**Test.** `TestKnownIssueShortOutagesHideAPresentedReceipt`.

**Cost.** The round is published without those updates, which `receipt verify` exposes.

**Later.** [Versions from the clock](../clock-numbering-on-servers.md) removed the known issue and its test.
