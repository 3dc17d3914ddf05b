# A dead member's report kept two of five replicas degraded

**Found by** an independent tester of the storage, as a lead. Six trials on the real programs had not shown it; the simulation of the replicas does.

**How it showed.** Two members were degraded, and a third died. Only two then admitted meters, and a shard's summaries need the answers of three.

**Cause.** Each survivor keeps only as many suspicions as leave a majority, which was now one. The two healthy members kept different ones. Each suspect still had three votes: one of those, the other suspect's, and the dead member's last.

**Fix.** A report no longer counts once a majority has reported 5 s after it. Groups of three never meet that condition.

| Option | Verdict, on paper |
|---|---|
| Ignore every silent member's report | A degraded member receives few reports, and would keep admitting and resetting meters |
| All members keep the suspect with the lowest ID | Once the other has returned, its newer evidence restores the split |

**Cost.** The majority is missing for 5 s. Both suspects can then return, until the healthy members agree on one.

**Test.** `TestOneOfTwoDegradedMembersReturnsWhenAThirdFails`.
