# Review of the protocol as built

This is a language model's review of the source code. The reviewer wrote none of that code, but it is
not a human or an outside audit, and nothing here is a proof. The probabilities are back-of-envelope
estimates. A deployment should have the construction audited.

## Problem

The round protocol existed only on paper, and the implementation departs from the paper design: range
verifiers replace the key holders' own check of the records, and the header parameters depend on the
policy's maximum roster. The wire format was about to be fixed.

## Threat model

Breached servers read all state and traffic and send any message. Up to the policy's stolen-key bound
of meters collude with them, among them at most 19 key holders.

## What was checked

Read: the messages and their checks, the meter with its key holder and verifier, the client, the policy,
the lattice scheme with its sampler, the privacy accountant, the quantization, and the shard's and the
coordinator's state machines. The VRF and the Pedersen hash were read only in part. Not
reviewed: the assembly, the NTT, the replication, the TLS configuration, and the lattice security
estimate, which was taken as given.

No flaw was found in these:

- Every signed digest has its own label. Those of a round cover the policy, the revocation list and the
  round ID, and those of a member also cover the committee.
- `c1` and the key pieces are committed before any is revealed. That also holds if a server runs several
  committees in one round, because a meter signs for one certificate and a dealer deals to one committee.
- Two quorums of 60 among one committee's 100 share 20 members. The endorsement check counts members,
  not ticket holders, which is what makes that true.
- Each one-time decision is durable before the message that depends on it.
- A meter belongs to one range, the verifiers' votes are bound to it, and the summed `c1` is
  range-checked before its hash is compared.
- The sensitivity is `2C` with the count included, and the charge is saved with the ciphertext.

## Findings

| | Severity | Finding | Resolution |
|---|---|---|---|
| 1 | High | A complaint moves the round from review back to deal. A member that then asked for the deals was told to retry, and did so forever instead of dealing the replacement. One fast complaint stalled the round until its timeout. | Fixed: the request names the revision that the member saw, and a withdrawn proposal is a final answer. |
| 2 | High | The rule that a meter enrolled after a policy cannot be drawn under it was defined and never called. Twenty late meters could have generated VRF keys that all win one round, and decrypted single uploads. | Fixed in the vote check and in the meter's own draw. |
| 3 | Medium | The policy and the revocation list were signed separately. A server could pair a new policy with an empty list, and keep revoked keys alive in every later task. | Fixed: the policy names its oldest list. A server can still hold a meter on the old task. |
| 4 | Medium | The dealer's secret has sigma 16 so that guessing the 16 canaries succeeds with 2^-85. But `c1 = a*u` with a huge `u` probes the key's error instead, whose sigma was 3.2: 2^-48 with one honest dealer, and the error gives the key. | Fixed: the error has sigma 16 too, for 2% more variance of the decryption noise. |
| 5 | Medium | Counts had no upper bound. One ciphertext with garbage count coefficients, from a merely faulty meter, could release thin groups and publish a model divided by an absurd size. | Fixed: impossible counts spoil the round. A deliberate shift between slots remains possible. |
| 6 | Medium | A learner that panicked or named no valid slot kept the meter from uploading. A bundle that caused this for one group would have shown who is in it. The shipped learner was not found to do either. | Fixed: both give a zero update. A late learner can still slow the encryption on one core. |
| 7 | Medium | The unsigned directory replaced the configured servers for good, so one false answer cut a meter off after the breach had ended. | Fixed: after ten minutes of failures the meter asks its configured servers. |
| 8 | Medium | A bundle was saved unchecked: undecodable models, or any version. | Partly fixed: it must decode. A server can still advance a meter's version to the end of the task; the remedy is a new task. |
| 9 | Low | A valid policy could have ranges too large for a verifier, and spend every budget on a round that cannot be attested. | Fixed in the policy check. |
| 10 | Low | An all-zero certificate digest matched the member's empty state, and it signed that digest. | Fixed. |
| 11 | Low | Lists of empty elements decoded to 10 times their size or more, up to about 200 MB on a meter. | Fixed: the large lists have element limits. |
| 12 | Documentation | Limits that the design did not state. Above all, receipts hold against crashes but not against a breached server, which has the receipt key and can alter bodies. | Stated in `docs/threat-model.md`. |

The reviewer read each fix. Findings 1, 2, 3, 5, 6, 7 and 8 have a test in `internal/tests/adversarial`; the fixes
of 4, 9, 10 and 11 were only read.

What remains is the lack of a validity proof. With a stolen key, a meter or a dealer can spoil a round or
move counts between slots, and so release a group under 200; differential privacy still holds. A stolen
meter also passes the canaries with probability 2^-16 by adding `q/2` to `c1`, and learns the parities
of the key. That and the 300 coefficients that a failing gate shows a stolen member do not give the key,
but they reduce the 128-bit margin of that round, by an amount that was not computed rigorously.

## The hostile-server tests

A real cluster per attack would cost 13 s each on two cores, and "the server obtained nothing" would be
a timeout. The tests instead use a scripted server in a `testing/synctest` bubble, where a blocked bubble
proves that nothing more will be sent. One honest round of 479 real meters is recorded with a snapshot of
every disk after each step. An attack resumes from a snapshot, boots the meters that it needs, and must
fail with the expected error; most take about 50 ms. Five rounds run on the real servers, for garbage
ciphertexts and a dishonest dealer. The package takes 87 s on two cores, 62 s of it in those rounds.

| Attack | Test |
|---|---|
| Key holders drop mid-decryption | `TestKeyHoldersDropMidDecryption` |
| Shares are reissued, or messages replayed in the next round | `TestSharesAreNeverReissued`, `TestNextRoundHasNewKeyAndRefusesReplays` |
| One meter, one meter 200 times, two overlapping sums | `TestServerAsksToDecryptOneMeter`, `TestServerForgesRange`, `TestServerForgesAttestations`, `TestServerAsksForOverlappingSums` |
| Substituted key, committee or policy | `TestServerSubstitutes...`, `TestLateEnrollmentCannotGrindSortition` |
| Cancelling `c1` or key pieces | `TestStolenMeterChoosesHeaderLate`, `TestDealerCannotCancelKeyPieces` |
| A constant in `c1`, an unverified deal | `TestStolenMeterSendsMalformedHeader`, `TestMemberRejectsShareOutsideCommitment` |
| Exact counts | `TestCountsAreNoisedAndGated` |
| Too little noise on a thin group | `TestNoiseDoesNotDependOnGroupSize` |
| Sizes or timing reveal the group | `TestTrafficDoesNotRevealGroup` |
| A bundle breaks one group's training | `TestFailedTrainingIsInvisible` |

To show that they can fail, 21 bugs were seeded one at a time in a copy of the source, such as a second
endorsement, a quorum of 59, a gate at 150 and the deadlock of finding 1. The tests caught 20, two of
them by hanging. The survivor was the removal of the canary check: the test's constant in `c1` was so
large, 2^66, that the new check of the counts refused the round by itself. An attacker would choose about
2^50, which exceeds the flooding and leaves the counts plausible. With that constant the test catches it.
