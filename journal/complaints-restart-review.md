# Complaints without proof restart the review

**Finder.** A model that [reviewed the deal proof](deal-proof-review.md). Each stolen key holder could restart the review three times. At 100 s per restart on
links of 1 Mbit/s, 36 restarts use up the round's hour, before any meter is charged.

**Cause.** A member that cannot decrypt its share has no proof of that, so the coordinator discards the deal on its word, twice per member. The member's own bad deal is the third restart.

**Fix.** Only the first two deals of a round are discarded on one member's word. Later complaints stay pending, and discard their deals only if the review misses its 70 acceptances, or if 20 members
complain about one deal. A false complaint then does no more than its sender's silence. While stolen and lost members together are at most 30, a further restart needs a cheated
honest member, whose complaint discards a stolen key's one deal. Nineteen keys cause 2 restarts by false complaints instead of 38, and about 21 in all instead of 57.

**Cost.** After two discards, dealers can cheat any 30 members instead of only the 30 slowest. The round still completes if the silent and the lost members are at most 31, and the
[probabilities for 70 acceptances](two-cheating-dealers.md) apply beyond that. A restart for a pending complaint comes at least 10 s later.

**What remains.** If stolen and lost members exceed 30 before the review, each false complaint still restarts it. That is more than the 30% whose loss a round must survive.

These options were analyzed in addition to that review's, and not built:

| Option | Why not |
|---|---|
| Limit the discards per round | The limit must be below 36. Eighteen keys use it up with false complaints, and a nineteenth then keeps a deal that cheats 40 members. The round then stalls after the charge if 22 others are lost, which is worse |
| One complaint per member | Nineteen keys still cause 38 restarts |
| Discard the complainant's own deal too | The key lets others complain about its deal first, and still causes three restarts |
| Collect complaints before a restart | Stolen keys send one per review |

A complaint that proves a failed decryption would change the encryption of shares, and would also leave 19 restarts.

**Tests.** `TestFalseComplaintsRestartTheReviewTwice` and `TestDealersThatCheatTooManyAreDiscardedAfterFalseComplaints`.
