# Complaints without proof restart the review

**Finder.** A model that [reviewed the deal proof](../deal-proof-review.md). Each stolen key holder can restart the review three times. At 100 s per restart on
links of 1 Mbit/s, 36 restarts use up the round's hour, before any meter is charged.

**Cause.** A member that cannot decrypt its share has no proof of that, so the coordinator discards the deal on its word, twice per member. The member's own bad deal is the third restart.

**Fix.** None. These options were analyzed in addition to that review's, and not built:

| Option | Why not |
|---|---|
| Limit the discards per round | The limit must be below 36. Eighteen keys use it up with false complaints, and a nineteenth then keeps a deal that cheats 40 members. The round then stalls after the charge if 22 others are lost, which is worse |
| One complaint per member | Nineteen keys still cause 38 restarts |
| Discard the complainant's own deal too | The key lets others complain about its deal first, and still causes three restarts |
| Collect complaints before a restart | Stolen keys send one per review |

One option was built and undone. After two discards in a round, a complaint stayed pending, and counted only if the review missed its 70 acceptances or 20 members
made it. That cut the restarts by 19 keys' false complaints from 38 to 2. But dealers could then cheat any 30 members, and not only the slowest. An independent model that tested the
change stalled 2 of 2 rounds after the charge, with four dealers and 30 chosen losses, and both were published without it. A stall after the charge with four keys is worse than
one before it with thirteen. `TestComplaintDiscardsADealAfterEarlierDiscards` guards against that rule.

A fix needs a complaint that proves a failed decryption, which changes the encryption of shares. It would leave 19 restarts.

**Test.** `TestKnownIssueComplaintsWithoutProofRestartTheReview`.
