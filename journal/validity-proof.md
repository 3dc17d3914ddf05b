# Proving that an upload is valid

## Problem

On the first release, one meter with a valid credential could do any of these:

| One meter that | Result |
|---|---|
| Inflated its counts | Groups of 199, 30 and 1 were decrypted |
| Sent a scaled update | Two thirds of the training gain was lost, and all 16 rounds were published |
| Sent garbage | Every slot was void, every home paid for the round, and nobody could tell which meter it was |

A receipt promises inclusion, so the check has to come before the receipt, at the replica, for every upload. The
statement has about 55,000 witness entries under three different moduli, and the verifier has about 2 ms.

## Options

The design was prototyped before it was built. Only the chosen row was measured; the other sizes and times are estimates.

| Option | Why not |
|---|---|
| Check only the aggregate, and ask for proofs after a failed round | Bias and inflated counts fail no round. Each failed round costs every home's budget |
| A lattice proof with short challenges | 26 KB of responses before any commitment, and it extracts a witness 60 to 1,000 times too long. Its factor of 2 hides an error of half the body's modulus |
| Published general lattice proof systems | 30 to 50 KB, and the smaller ones are not zero knowledge alone |
| Pedersen commitments with an inner-product argument | 2 KB, but one multi-scalar multiplication of this size takes 26 ms and 130 MiB |
| The same Reed-Solomon proof without interaction | Over 100 KB, because a meter could grind offline |
| Seeds from a MAC, so that replicas keep no state | Attempts become unlimited, which voids the bound |
| Two columns per coset | 2^-32 instead of 2^-21, for 15 KB more. The next step if 0.3% a round must be excluded by proof |
| **An interactive Reed-Solomon proof with exact norms** | 24.9 KB; 10.8 ms to prove and 2.5 ms to verify before any tuning |

## What changed between the prototype and the product

- **The prototype had no attempt limits, signatures or answers to repeated requests.** [upload-exchange.md](upload-exchange.md)
  has those.
- **A waiting prover held 6.4 MiB.** The simulator runs 40,000 meters in a few processes, and a gateway has 32 MiB. The prover
  now keeps 139 KB between steps, and recomputes its polynomials from its seed in pooled memory.
- **The masks' range omitted the update's own norm.** It is now included: 75,062 instead of 75,051. Measured against real
  projections, that is 10.95 sigmas.
- **The wrong guess was that a proof for the smallest roster implies one for all.** The noise's sigma is not monotonic in the roster,
  because the clip norm steps up whenever the sigma would fall under 6.4. Existence is decided with a sigma of at least 9.6 and an upper
  bound on the clip norm, so that the policy check needs one roster.
- **The body wraps** if it is sized for honest meters alone; see [room-for-stolen-keys.md](bugs/room-for-stolen-keys.md).
- **The truncation of honest noise** is charged to delta by a tighter argument than the design's; see [flooding.md](flooding.md).

[proof-speed.md](proof-speed.md) has the tuning, and [upload-proof-review.md](upload-proof-review.md) the review.
