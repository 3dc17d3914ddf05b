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

**Why wire version 5 has no fix.** A false complaint and a cheated member's have the same bytes, and need opposite actions. A member that disclosed its private HPKE key would open its shares of all
20 deals, and so give 19 colluders their twentieth share. Disclosing one deal's shared secret needs a new message, and a proof by each dealer that it has not copied another's encapsulated key. An optional proof does not help either: key holders of release 39375743 send none, so a stolen key would omit it too.
A later review of the code considered cheaper restarts instead, and built none. Its times are computed for 1 Mbit/s, not measured.

| Option | Result | Why not |
|---|---|---|
| Do not count restarts toward the round timeout | The key's deadline of 90 minutes allows about 53 restarts, so 18 keys still fail the round | Fewer keys could then delay the charge until 30 minutes before the shares expire. An outage that a round survives today would then lose it after the charge |
| Upload further deals during the review | 73 s per restart instead of 100, so 17 keys | A member deals only before the review (`IsDealNeeded`), so it also needs new key holders |
| Ask three dealers per restart, and wait for all of them | 51 s per restart, so 57 restarts take 49 minutes | That holds only for equal links, and fails again at 800 kbit/s. It needs another timer, which the stolen keys among those dealers can use |

**Test.** `TestKnownIssueComplaintsWithoutProofRestartTheReview`.
