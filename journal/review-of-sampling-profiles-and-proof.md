# Review of sampled rounds, load profiles and the proof with one commitment

A reviewer who wrote none of this code read it against [the promises](../docs/promises.md), recomputed the bounds, and removed single
checks to see whether a test notices. No loss, leak or wrong answer was found. No cluster was run.

## Sampled rounds

These are exact binomial tails in 120-digit decimals, for `plan --fleet-size 3000000 --online-count 1000000 --round-size 40000`: 5,480 stolen
keys, q = 0.04, 27,200 eligible meters and 256 ranges. Each is multiplied by the 8,640 draws from which a server can choose.

| Event | Probability |
|---|---|
| Over 320 stolen keys are sampled | 2.357e-7; 3.542e-7 for 319, which is above the planner's 2^-22 |
| 20 are key holders | 1.3e-14 |
| 18 verify one range | 1.4e-15 |
| **Sum** | **2.357e-7**; `plan` prints 2.4e-7, and the limit is 9.5e-7 |

- A server chooses only the draw, and `NewRound` limits that. Every counted record and every vote needs a sample proof under the key of a signed credential.
- Noise, encryption and gate get their number of stolen keys from `GetRoundKeyBound` alone. No cost is multiplied by q, so no amplification is claimed.
- A false announcement does not make a meter disclose a distant draw. Both clients check the version's time before they evaluate the sample.
- The 14,552,000 admitted eligible meters rest on the capture of a committee or a range, which has 7.2e-7 at one stolen key in 1,000. That many keys exceed
  `sampled_key_bound`, so the gate's guarantee holds at that rate only up to 5,480,000 meters. Unsampled policies have the same gap: 800 keys against 320.
- A narrowband turn depends on the meter's ID, the step or draw, and the rate of its downloads. Halving precedes clipping, so its factor of `sqrt(2)` cannot raise the norm.

## Signatures, load profiles and external learners

- Signature, profile, metrics and dither all precede `normalizeValues`, which clips the whole vector, and `AddNoise` checks the integer norm again.
- `Ledger.charge` charges both kinds of round alike. The reserve only refuses uploads, and a server that calls a round a measurement gains none.
- Whether a meter joins a measurement depends on its ledger and the round's time. A home without readings uploads zeros at the usual time.
- A learner's output passes the worker and a frame of fixed size, and it has no access to the noise. It runs as the meter's user, so this holds for a faulty
  learner, not for a malicious one.

## The upload proof and the count proof

The four terms are 2^-43.03, 2^-73.21, 2^-45.42 and 2^-45.42, and their sum is 2^-42.56. The Johnson bounds are 3.47 and 8.72. The proximity lemma was assumed.

| Condition for adopting one commitment | Evidence |
|---|---|
| The blinding has full rank | Both provers test it. Without the last 89 coefficients of the mask of `f`, Go's test finds 2,913 of 2,937 dimensions |
| A repeated column is verified | A test and a vector. A test also fails if the last column's root is not compared |
| `A^3` exceeds the rate | Tested |
| One answer per step, bound seeds, and silence without a mask | `answerOnce`, `Challenge.newStream` and `ErrRestart` |
| The best known strategy and the policies with a proof are documented | [validity.md](../docs/spec/validity.md) and [one-commitment.md](one-commitment.md) |

The BLAKE3 kernels are tested against the library for 1 to 660 rows. Nodes keep their 24 bytes and leaves their salts, and the path length is fixed.

The count prover's kernels branch only on loop counters. Its selection reads all eight multiples, and its floats are integers, so none is subnormal.
Both kernels matched the library on 2,000 random scalars. In 20,000 pairs of the zero scalar and a random one, the median time differed by 10 ns of 10.6 µs with IFMA
(-11 to 31 at six sigmas), and by 10 ns of 15.9 µs with FMA (-20 to 40). That cannot exclude a channel through power or clock frequency.

## Findings

| Finding | Change |
|---|---|
| The protocol's tests of the sample passed without the rule that excludes a meter enrolled after the seed. Such a meter could choose its draws | A test case |
| The package's test of the norm bound had no halves, no measurements and no extreme single values | `TestEveryKindOfUploadKeepsBounds` |
| The guarantee and the gate's limit did not name an exceeded `sampled_key_bound` | Both documents do |
| A learner that passes its work to a service, as `docker run` does, computes outside the windows. The meter cannot prevent that | [learners.md](../docs/learners.md) states the limit |
| `authority enroll` does not say that new meters stay out of a sampled task until the next one | [It says so](bugs/enroll-omitted-the-sampled-task.md) |
