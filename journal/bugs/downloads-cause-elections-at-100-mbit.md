# Links of 100 Mbit/s cause elections before the uploads

This bug is open.

**Found by** a developer who repeated [the rounds on narrow links](../full-size-scenarios.md#narrow-links-on-three-servers).

**How it showed.** Two of three reference rounds on 100 Mbit/s had elections without a fault. In one, the shard elected a leader just after the review, and a replica of the coordinator refused requests for 11 s.
In the other, the coordinator elected one late in the check-in, and the shard 18 s later. Its review took 32 s instead of 10. All three rounds had exact totals and a receipt for every eligible meter, and ended within 300 s.
The only earlier run, on 39a25a62 and other machines, had no election, so it is unknown whether this is a regression.

**Cause.** It is not traced. The servers send the bundles and the deals in those phases, and peers logged read timeouts in all three rounds. The downloads probably fill the link's queue ahead of the heartbeats.

**Fix.** None was tried.

**Test.** It has none of its own. `TestKnownIssueQueueOfAnotherProcessDegradesTheLeader` shows an election that a full link causes during the uploads.
