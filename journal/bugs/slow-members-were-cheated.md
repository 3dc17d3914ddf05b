# A deal that cheated slow members was kept

**Finder.** A model that analyzed the key generation. It is what remained after the fix for [two cheating dealers](two-cheating-dealers.md). A dealer
cheated the 40 slowest members, 30 others were lost, and the round stalled after the charge.

**Cause.** The review ended at most 10 s after the 60th acceptance. The coordinator did not tell a member that was still downloading its shares from a lost one.

**Fix.** Each replica reports the members whose download has progressed within 10 s. The review continues while those and the acceptances add up to 70, until the round is five
minutes old or the review has taken twice the time of its quorum. The existing count of open requests could not serve, because it omits a download below 260 kbit/s for much of the time.

| Other option | Why not |
|---|---|
| Wait without a timeout, or with one per review | Stolen keys can download at any rate. With 30 members lost, one of them could use that timeout in each of its three restarts |
| Verify each deal as it arrives, in random order | It finds the deal only if the slow members have a good part of their download |
| Repair a share from 20 others | Members store only the sum of their shares, and the repair would need a proof of its own |

**Cost.** A review that 31 to 40 members never answer takes 10 s after its quorum, instead of 0.25 to 10 s. Another is longer only if its 70th acceptance is late.
With 600 meters on links of 200 kbit/s, a round took 361 s instead of 354 s (one run each).

**What remains.** More than 30 members that miss both limits count as lost, although they are not. With the reference set and a check-in of one minute, that takes links below about 110 kbit/s.
`TestKnownIssueDealThatCheatsMembersBeyondTheReviewTimeoutIsKept` shows it. Only shares that the coordinator can verify would remove the timeout.

**Why wire version 5 has no fix.** Only its recipient can verify a share, so until a member answers, the coordinator has the same input for an honest deal and a cheating one. The cases need opposite actions:
with 60 acceptances and 40 silent members, an honest round must continue, because the system tolerates those losses, and a cheated one must wait. For members that are cut off, the coordinator sees nothing else at all.
For slow ones it sees their downloads, but one stolen key can produce that sight beside 30 lost members, so a longer timeout lets it delay each of its reviews. A late complaint cannot replace the deal either, because a member signs one
certificate per round. Replacing the committee on a late complaint would let any one stolen key do so. A fix therefore needs shares with a proof of correct encryption, which is a new format of the deal. None was built.

**Tests.** `TestDealThatCheatsSlowMembersIsDiscarded`, `TestDealDownloadCountsWhileItProgresses`, and on real servers `TestRoundSurvivesADealerThatCheatsFortySlowMembers`.
The last takes 30 s, and without the fix had not ended after 100 s.
