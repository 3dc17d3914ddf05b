# A dealer that cheats the late reviewers

## Problem

One dealer corrupts the shares of 19 members that review after the 60th acceptance, signs the certificate and then stays
silent. Members without a share did nothing more in the round, so 80 could endorse. With 30 members lost at random before the
endorsement, fewer than 60 of them remain 97% of the time (hypergeometric). The round then timed out after every meter had
been charged, and 19 complaints listed nobody. `TestRoundSurvivesASelectiveDealerAndThirtyLostMembers` reproduces it on real
servers: it was still waiting when it was stopped after 40 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the review open for all 100 | Every round waits for its slowest member, or for a timeout whenever one is lost. The dealer can still pick members slower than that timeout. |
| Fix the deals at 70 acceptances | One dealer could then never leave fewer than 39 shares after 30 losses. But with 30 members lost early it needs every survivor, so it needs the timeout too. |
| Replace a deal after the certificate | Members would sign twice, and meters would hold ciphertexts under two related keys. |
| The dealer publishes disputed shares | A breached server fakes one dispute with an honest dealer, and has the 20th share. |
| Repair a share from 20 others | A new interactive protocol on secret shares, with its own cheaters. |
| **Members without a share endorse** | No new message and no waiting. |

## Why it is safe

The endorsement quorum has one job: at most one manifest per round. That follows from two quorums sharing an honest member
with a durable decision, and uses no share. The deals' soundness comes from the certificate, which only members with verified shares sign,
and correctness from the 39 agreeing shares. Neither quorum changed.

One new attack appeared while writing it. A member has a share of a discarded proposal A. The server shows it the valid tally of
the certified key B, which it now endorses, and then asks it to decrypt with the progress of A. It would decrypt B's sum under A, whose
flooding shares 19 deals with B's. The member therefore checks the stored certificate decision again when it reuses its
manifest. `TestMemberDecryptsOnlyWithTheKeyOfTheManifest` runs that sequence.

## Losses before the certificate

The independent check then lost the 30 members between the 60th acceptance and the 60th signature. The cheated members cannot sign, so the round waited at 59
signatures until it was stopped after 140 s. Nobody is charged at that point, and replacing the committee covers it: the same scenario now publishes after 22 s, of which 15 are
the replacement's timeout. A dealer could have kept a request open to look active, so while a used deal is disputed only signatures and acceptances count as activity.

## The bound, and whom to suspect

A round completes if `d + l <= 40` and `d + c + l <= 61`; [deals.md](../docs/spec/deals.md#members-without-a-share) has the cases. Both
ends are tested with 30 lost members that all hold valid shares: 19 cheated members, and 30, which leaves exactly 39 shares.

Suspecting a dealer at the first complaint would let one stolen key, which a committee has on average at the default bound, list 20
honest meters per round. At two complaints, unlisted dealers cheat at most one member each. Then `c <= d <= 19`, so `d + l <= 40`
implies `d + c + l <= 59`, and they can do no more than by staying silent. The complainants are not listed, since the usual ones are
the victims. The suspicion needed a new command kind, because stored complaints must replay without it.
