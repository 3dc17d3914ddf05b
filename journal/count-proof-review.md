# Review of the encrypted counts

The reviewer was a language model that wrote none of the code. This is not an outside audit.

It read a draft of the change, with the same `counts` packages as today: `internal/crypto/counts` and its subpackages, the point decoding of `multiscalar`, the record, the shard's admission,
the range verifier, attestations, the manifest, the deals with their seeded shares and complaints, the certificate, the key holder's decisions and gate, the
TypeScript prover, and the documents. It did not read the assembly kernels or the compiler's output. It took the lattice encryption, the header hash and the argument about malformed headers from the earlier reviews.

**Verdict: no error in the construction or its code. The documents claimed too much in four places, which are corrected.**

| Question | Answer |
|---|---|
| Can breached servers with `stolen_key_bound` keys get a total of fewer than 200 meters released? | No route was found, if stolen meters count and the keys were stolen before the draw. See findings 1 and 2. |
| Can they learn a home's group? | No route was found beyond the noised counts, under the same condition on the keys. |
| Can a stolen key without a breach void a round, or have an honest meter accused? | Not through the counts. A replica checks the proof with the same code as a verifier, and accuses a meter only for bytes that it signed. |

## Findings

### 1. Medium: the gate guarantees no honest contributor

The threshold leaves room for 199 stolen keys, because more would be 200 contributors themselves. In the reference set, 274 records at the proved bound decrypt to 496.6 meters in
every slot, and the threshold is 496.1. So they pass an empty slot half of the time, without a breach, and the default bound for a smallest roster of 28,000 is 280. The threat model gave
that figure, but also said that breached servers "cannot open a group of fewer than 200". They can, if the group means its honest homes. Differential privacy is unaffected.

The threat model and the promise now say so. The threshold is unchanged. To guarantee 200 *honest* meters, it would have to allow a whole count and its margin for every
stolen key: 842 meters for 280 keys, and 1,241 for 500. That would refuse more small groups, and is a choice about the product.

### 2. Medium: 18 verifiers' keys suffice, and may be stolen after the draw

The threat model described theft after the draw for 20 key holders only. Verifiers show their tickets to the servers during the uploads, need no secret but their identity keys, and 18 of one
range can attest to any sum. `TestCapturedRangeOpensThinSlots` has real key holders pass groups of 199 and 0 that way. By analysis the same keys can put a multiple of one home's encrypted counts in the sum.
This route is as old as the ranges, since those keys could always forge the sum of the header hashes. The threat model now states it.

### 3. Low: the promise omitted an assumption

The proved count decides which slots pass. That a refused slot then stays closed against a malformed `c1` rests on the exposure argument, whose error reaches 2^-35 at the
largest modulus. The promise named only 2^-40 and capture, and now links to those assumptions.

### 4. Low: the argument about rogue keys described another check

It assumed that members verify each deal's count share, but they verify only the sum, and accept errors that cancel. The argument holds for the sum of the dishonest
deals, and is now stated that way. `TestAddDealsAcceptsExactlyAValidSum` pins the behavior.

## The arguments, redone

| Subject | Result |
|---|---|
| Digits | In the algebraic model a response is `m + c*d` modulo the order, whatever its length. A false digit leaves a polynomial in `c` of degree at most 8: an error of 2^-128 per hash. Fractions are no roots of the product, so there is no relaxed soundness. |
| Weights | At most 160 digits have 8 values each, and `w` has degree below 160: 1,440 / 2^248 = 2^-237.5. |
| Fiat-Shamir | Every challenge hashes all earlier messages, the key, the bounds, the round, the certificate and the meter ID. `e` covers the responses that determine `F`. |
| Wrap-around | A total is below 2^22 * 2^30, and the order exceeds 2^252. |
| Masks | Each accepted response has exactly one mask for each digit. An attempt is discarded with probability `(radix - 1) / 2^13` per digit, whatever the counts, and the next one has a new `r`. |
| Copied and related ciphertexts | A component of an honest meter's point would have to cancel under weights that are drawn after it. |
| Nonces | The prover's stream hashes a fresh seed with the statement, the context and the counts. A decryption proof's nonce hashes the share, the sum and the commitments. A reboot repeats a whole message or nothing. |
| Cofactor | Both equations, the key, the base of the decryption shares and the result are multiplied by 8. No secret multiplies a point of small order. |
| Keys | A member deals to one list of members, and decrypts one manifest with the share of that manifest's certificate. A verifier accepts only the key that this certificate hashes. |
| Shares | No hash covers a count share. But one HPKE message holds it with the lattice share, which a server does not know, so a server can replace both only with a pair that fails. No complaint discloses it. |
| One deceived member | With 19 stolen members, one honest release suffices. Every member verifies the tally and 20 decryption proofs itself, so none depends on another's verdict. |
| The second count | Both sums have the same noised integers of the same honest meters. Their difference is what the stolen keys added. |

## What was run

| Experiment | Result |
|---|---|
| Valid proofs with `r = 0`, whose 9 ciphertext points are one of 14 encodings of small order, canonical or not; AVX-512, AVX2 and portable | Single and batched verification accept all. Sums do not depend on the grouping, and decrypt exactly. `TestNonCanonicalEncodingsAreDecodedEqually` keeps the part about decoding. |
| 810 layouts with upper bounds to 2^28, and 2,000 random counts in each | The upper bound is exact, the lower one at most 6 lower, and every count has its digits. |
| 5,464 parameter sets with 1 to 16 slots and noise multipliers from 0.2 to the largest that has parameters | Each has a layout. The largest has 3,232 bytes, below the limit of a record. |
| 199 records at the upper bound, among 40,000 | They decrypt to 360.7 meters, 7.17 sigmas below the threshold: 2^-41.3. |
| The bound on capture, from a separate implementation | The largest safe bounds are 19, 71, 596 and 4,215, as in [accounting.md](../docs/spec/accounting.md#capture-probability). For 280 keys it is 2^-39.8 per task. |
| 40,000 proofs of the reference set in random order, on a busy amd64 machine: all counts at the lower or the upper bound, and a meter in the first or the last slot | Welch's t is at most 2.0 in magnitude, for the fastest 25, 50 and 90% of the runs. The standard error is 3 to 4 µs of 1.1 ms, so a smaller leak would not show. |
