# Two cheating dealers stalled rounds after the charge

**Finder.** A model that analyzed the key generation. Two dealers could cheat 38 members, which left 60 valid shares. Thirty random losses then
left fewer than 39 in 5.8% of the rounds, after the meters were charged.

**Cause.** The deals were fixed at the 60th acceptance, so no later complaint could replace one.

| Option | Verdict |
|---|---|
| Decrypt from 20 verified shares | The lattice shares have no proofs, and one for `c1*s + flooding` needs commitments to every member's share. |
| Replace the committee when late complaints exceed 30 | They can arrive after the uploads have opened. Two dealers could also end rounds that would have completed. |
| **Fix the deals at 70 acceptances, or at 60 after twice their time** | The option that was rejected above for its timeout, with a timeout that scales with the links. |

| Acceptances | Stalls with 2 dealers | With 4 | With 10 |
|---|---|---|---|
| 60 | 5.8% | 38% | 94% |
| 70 | 6e-7 | 7e-5 | 5.8% |

Those are hypergeometric probabilities. In an experiment on real servers, 38 cheated members reviewed right after the 60th acceptance, and 30 with valid
shares were lost. All three rounds were still waiting after 25 s. With the change all three discarded the deals, and were published in 4.9 to 5.3 s.

The cost is the review's time, here for 1,000 meters on household links (three runs each):

| Members lost before the review | Before, s | After, s |
|---|---|---|
| None | 0.93 to 1.00 | 0.98 to 1.03 |
| 30 | 1.24 to 1.40 | 2.67 to 2.77 |

The second row waits for the slowest survivor. The attack remained if more than 30 members were over twice as slow as the 60th, so the review now
[waits for running downloads](slow-members-were-cheated.md).

**Tests.** `TestComplaintAfterTheQuorumDiscardsTheDeal` and `TestReviewEndsWithAQuorumAfterItsExtension`. The runs above used a development build with the same rule.
