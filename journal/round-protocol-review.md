# Review of the faster round's cryptography and protocol

The reviewer was a language model that wrote none of the code. This is not an outside audit. It reviewed the changes since
commit 80f7871 as built, against breached servers with the stolen-key bound and up to 19 stolen key holders. It tried each
attack on paper first, and tested what it suspected against the product's own packages.

**Verdict: no break of secrecy or of a promise was found.** One step of the privacy argument rested on a false assumption, one
timing channel was open, the threat model understated a limit, and one test was missing.

## Findings

### 1. The privacy argument assumed an instance that linear algebra solves

The argument gave the attacker the unrounded `c0 = b*u + e0`, and assumed that ring-LWE is hard with a rounded public key. But `b`
is a multiple of `2^d`, with `d` = 9 or 13, and `q` is 1 modulo 8,192. The low `d` bits of `c0` are therefore `e0` less the small
quotient of `b*u` by `q`, and dropping them leaves an equation without error:

    round(c0 / 2^d) = (b / 2^d) * u   mod (q - 1) / 2^d

A test confirmed it on the canaries, which are sent unrounded: 320 of 320 equations were exact with each key layout. Commit 80f7871
has the same flaw in its argument.

The encryption is not affected. The 16 canaries were already counted as exact equations. Every other coefficient is rescaled,
which dropped at least 28 more bits than the public key in 4,644 random policies.

**Fixed.** The argument now gives the attacker `c0` to a precision of `2^(d+4)`, counts the lower bits as decryption noise, and
names ring learning with rounding as its assumption. The flooding test includes those bits, and checks the margin of 4.

### 2. An expiry during training disclosed whether the learner was still running

The expiry of a key holder's secrets canceled the training window. The meter then sent its next request as soon as the learner had
stopped. A server knows when a ticket expires, and can hold the check-in until a chosen time before that. In a test, the next request came after
1.000 s if the learner had finished, and after 1.005 s if it was running and took 5 ms to stop. The worker process stops faster, and that gap was not measured.
With a bundle in which one model fails early, the difference depends on the group. By the code, the daemon's watchdog could end a window in
the same way.

**Fixed.** Every window now runs to its end, even if its context ends. The test passes, and is part of `internal/tests/adversarial`.

### 3. The share lifetime does not limit a capture by breached servers

The threat model said that 20 members must be captured within the share lifetime. Identity keys do not expire with the shares.
Breached servers can learn a round's tickets from a fifth of the fleet, steal the keys of 20 holders at any pace, and only then run that round
for the other meters. The 20 can now confirm a key by themselves. Before confirmations they needed seats beside 80 honest members, which the server
could give them, so the number of keys is the same. This was argued and not tested.

**Documented** in [threat-model.md](../docs/threat-model.md#known-limits).

### 4. Only a pinned digest checked that seeded shares are secret

If a share's seed did not depend on the dealer's seed, 19 shares of every deal would be public, and one stolen member would have the key.
The code was correct, but of the tests of compact shares, hiding and acceptance, none failed with that mutation. The pinned digest did, and a change of the derivation replaces it.

**Fixed.** `TestCompactSharesExpandToTheShares` now fails with the mutation.

## What was checked

| Change | Checks | Result |
|---|---|---|
| Shares during check-in | Every member stores `DecisionMembers` before it opens a share. The members and the dealer's index bind HPKE and the proof. A piece follows `DecisionCommittee`, and its signature covers the roster. A copied HPKE key or a forged ciphertext causes only a complaint without a share | Clean |
| Seeded shares | 19 pseudorandom values and the secret determine a uniform polynomial. A member hashes, verifies and discloses the expanded share, so the proof and complaints are unchanged | Clean; finding 4 |
| Members without a share | Endorsers must belong to the decrypting member's committee, so two quorums overlap even if a server shows some of them another committee. A member decrypts only with a share of the manifest's certificate | Clean |
| Share expiry | Boots, clock steps, failed writes, and a crash between the two saved records | Findings 2 and 3 |
| Range records during the uploads | Each index is filled once under one certificate, and a failed page ends the verifier. The roster digest is computed from the verified entries | Clean |
| Committee replacement | It uses the next round number, which meters limit to `max_round`, the factor in the capture bound | Clean |
| Batch verification | Fresh 128-bit weights from the operating system. 6,000 batches of up to 1,100 signatures, with mixed-order points and edge encodings, agreed with single verification with IFMA, FMA and portable code | Clean |
| Prover kernels | The assembly branches only on lengths and the pass. The timing test passes with IFMA and AVX2. New buffers and the AES key schedule are erased | Clean |
| TLS resumption and deferral | Tickets are per address, in memory, and off for peers. No return time, ticket or remembered uplink rate depends on the group. A deferral's delay is capped | Clean |
| Batch sums | Both copies precede the second hash check, and a replica compares the digest when it applies the entry | Clean |
| Common key | Each slot has its own polynomials, at most 8 slots, one noise sample for both count coefficients, the common key only with a passed slot, an exposure charge of at least 2^-48. The proof covers both counts and both keys | Clean; finding 1 |
| Rounded body | Rounding comes last, the bounds use the wider variance, and the checker measures the noise before rounding | Clean |
| Model differences | They are a function of public data, and every encoding decodes to finite weights | Clean |
| Confirmations | They have their own label and 20 distinct, unrevoked, drawn signers. A confirmer has verified the tickets and 60 signatures under the same revocation list | Clean; finding 3 |

One suspicion was wrong. The curve library accepts four zero coordinates as a point, which would equal the identity and make a batch pass
after a fault in a kernel. But it panics on the first addition.

### Estimates

The reviewer wrote its own estimator, with the project's cost model. It gives 132 bits for the standard's 128-bit row of degree 1,024.

| Instance | Primal attack, bits | Dual attack, bits |
|---|---|---|
| Body, reference | 191 | 190 |
| Refused total under a common key, reference | 159 | 158 |
| The same, lowest on the boundary of the rule | 136.5 | 136.0 |
| Header, 80 bits | 181 | 181 |
| Header, 100 bits, without the canaries' dimensions | 140 | 140 |
| `c0` as learning with rounding, 100 bits less 9 | 157 | Not computed |
| Key at the exposure limit, 80 bits | 132 | 132 |

Of 4,644 random policies that `Derive` accepted, 893 had a common key. All met the flooding bound, and none with a common key refused any of 41 roster
sizes between its limits.

### Changed tests

The reviewer read each change, and ran 12 mutations of the code against the tests.

| Test | Result |
|---|---|
| `TestPieceAndDealArePinned` | As strict. Only its digest changed, with the derivation |
| `TestComplaints` | It no longer compares suspicions, which `TestDealerIsSuspectedFromTheSecondDispute` checks for zero, one and more disputes |
| `TestDealerWithBadSharesIsDiscarded` | The same assertions about the round |
| `TestKeyHolderIsSilentDuringPrivateWork` | Stricter. It fails if the key holder starts before the training |
| `TestErasureLeavesNoSecretInMemory` | As strict. It fails if the compact or the expanded share is not cleared |
| `TestWaitingProverHoldsLittleMemory` | The limit rose by 160 KiB for 216 KiB of salted hashes. One retained matrix, over 400 KiB, still exceeds it |
| Reed-Solomon and forward passes | As strict. The dropped cases are shapes that the code no longer accepts |
| Batch signatures | As strict together. One test no longer crosses a chunk boundary, but another does. Constant weights, stale key indexes and a dropped group all fail |
| The shard simulation's sum | Slightly weaker: it checks 404 of 460 sums in 300 schedules. The others have unconfirmed uploads, and are never published. A doubled batch and an unchecked digest both fail |

Two mutations survived. One is finding 4. The other leaves the prover's opened columns in pooled memory, which are public by then.

## Not checked

- Hybrid, algebraic and quantum lattice attacks. The refused total has only 256 dimensions, so they matter most there.
- The limb bounds of the curve assembly and of the IFMA transforms, which were only compared with portable code.
- Timing on any other processor than one AMD EPYC, and the timing of a whole meter process.
- The TypeScript client, beyond its check of confirmations.
- The coordinator's closing rules, parking, admission and the replication layer, and denial of service in general.
- The upload proof and the deal proof themselves, except where these changes touch them.
