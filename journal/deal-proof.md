# Proving deals

## Problem

A deal showed only that its shares lay on one polynomial. A dealer could add any flooding to a count, or deal
a key that did not match its piece. The prototype of the proof took 170 ms per deal and 4 to 5 ms per
verification, against 22 ms and 0.66 ms without a proof, and a round has 26 deals and 2,000 verifications.
A deal also grew from 8.6 to 15.5 MB, and a meter held it three times over.

## Speed

The changes were made together, so only their sum is measured; `docs/spec/deals.md` has the figures.

- Weights are raw 64-bit words, the same for both primes, instead of rejection-sampled residues. Each prime
  needs only its own uniformity, and the bias is 2^-14.
- Selectors and weights are consumed as the generator yields them, so a verifier stores none.
- Projections add each entry to 25 tables of 256 buckets, five tables at a time and both primes at once, which
  keeps them in the L1 cache. Masked vector additions would take about as many instructions by estimate, and
  were not built. The plain Go loop serves every processor.
- When a projection is out of range, only the masks are drawn again. A share's hash has two levels, so a
  retry hashes 5 KB per member and not 155 KB.
- The inner loops are exempt from the race detector.

A profile of dealing and verifying puts 27% in advancing the polynomials, whose 4 MB do not fit the L2 cache, 15% in
the buckets, 15% in AES and 11% in SHA-256. Not built: evaluating the projections at only 20 members
(an estimated 8 ms of a deal), and deriving 19 members' shares from seeds (19% of its bytes).

## Memory

Sending shares as they are computed needs an envelope that does not hash them, because HPKE is randomized and
a second pass would give other ciphertexts. The commitment already authenticates each share, so the envelope
covers the public part only. The cost is a third pass over the polynomials.

The coordinator's peak in `small.toml` first rose to 1.19 GB. Its snapshot holds the round's deals and grew by
appending; measuring the size first brought the peak to 0.96 GB (one run each).

## Mutations

Twelve checks were removed one at a time: the share's hash and version, the range of the projections, both
comparisons, each set of projections, all norms, the canaries' low digits alone, and the piece, the hashes and
the projections in the transcript. Removing the second set of projections first failed no test. The test's
forger had unlucky masks in the first set and published a false value there, so its deals were refused for
the wrong reason. With that corrected, each removal fails a test.

## Complaints

The limit of two discards per member protects honest dealers from false complaints. With it, 19 bad deals took
ten reviews, because the first complaint withdrew the certificate that the others named. A complaint now names
the deal, so one review is enough. A share that fails the proof is evidence, and has no limit. The complaint
carries the signed deal, so a colluder cannot shield a dealer by having its deal discarded first.

Proving that a share cannot be decrypted would need a proof of the Diffie-Hellman value, which the HPKE library
does not offer. Such complaints keep the limit and accuse nobody.
