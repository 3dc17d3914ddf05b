# Repeated transfers kept further members from dealing

**Found by** an independent tester of the shares outside the log. No release has this bug.

**How it showed.** Three stolen key holders aborted and repeated their transfers of shares. The round still had 19 deals from 22 asked members after a minute, and nothing would have ended that
before its timeout. No meter was charged. If the three sent nothing, the round was published.

**Cause.** A timely transfer suspends the timeout after which further members are asked, and each repetition was measured anew.

**Fix.** A replica measures only a dealer's first transfer of the round, so a key can suspend the timeout once per replica. The same case now has a deal phase of 5 s.

**Cost.** An honest dealer's second transfer counts as neither timely nor slow, so the timeout alone decides whether others are asked.

**Test.** `TestReplicaEstimatesATransferOfShares`.
