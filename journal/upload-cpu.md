# A shard's CPU time per upload, and the fleet's parameters

## Problem

The servers' cores bound the upload phase. These are the shards' profiles on three Zen 4 servers, in milliseconds per receipt. The fleet's cover only its uploads.

| | `reference.toml` | `fleet.toml` |
|---|---|---|
| Proof | 0.98 | 1.07 |
| Header hashes | 0.12 | 0.12 |
| The sums, their checks and the proposal | 0.11 | 0.13 |
| Count proofs | 0.04 | 0.04 |
| Applying entries on three replicas | 0.08 | 0.06 |
| Marking garbage | 0.16 | 0.42 |
| Growing and shrinking stacks | 0.11 | Under 0.05 |
| **All, with TLS and HTTP** | **4.0** | **3.5** |

So a third of the time is behind the handlers, and most of that is in vector kernels that are near their limits.

## Changes

Benchmarks ran as alternating processes on a busy Zen 5, and the figures are medians of the paired ratios.

| Change | Gain alone |
|---|---|
| The verifier: Winograd's inner product for the rows' values, a transposed product without reversals or zero layers, and half as many powers | 7% with AVX-512, and 8 to 12% with AVX2, in two series of 50 and 40 pairs. The inner products' kernel fell from 12 to 9% of the verifier; the others were not timed apart |
| Header hashes in one pass over 128 uploads, instead of two passes over each 64 | 39% per upload with AVX-512, and 32% with AVX2, in 7 pairs |
| A batch's entry is hashed and encoded without a growing buffer | Growing it for the hash took 0.01 ms per upload |
| The memory limit of a large shard is twice its live heap, instead of 1.5 times | Not measured alone. Marking, sweeping, write barriers and returning memory took 15% of the fleet's profile |

**The header check** needed two passes because the weighted sum had to fit the hash's 128 bits: 72 bits of `c1`, 6 for the batch and 52 of weights miss that by two.
The hash is linear, so the sum is now split at bit 63, and its parts are hashed apart. Weights have 53 bits and an upload is in at most 8 evaluations, so the error fell from 2^-49.2 to 2^-50.

**The memory limit** also counts fragmentation and the runtime's metadata, so a factor of 1.5 left far less than half of the live heap for garbage. The reference round's live heap stays
below the point where the factor applies. The fleet pays an estimated 0.5 GiB per machine, and a million meters 0.7.

## What failed

Rounds ran in simultaneous pairs on the same four cores, with 4,000 to 6,000 meters, so that both had the same neighbours.

| Attempt | Result |
|---|---|
| Profile-guided optimization, from profiles of shards, coordinators and load processes | The servers used 2, 4 and 2% **more** CPU time, and the load processes 1 to 3% more. The hot code is assembly, system calls and cache misses. A first build takes 126 more CPU seconds |
| Transparent huge pages for the heap | Verification took 9 to 24% less time in rounds, and no less in its benchmark. All servers' CPU time changed by +6, 0 and +2% in single rounds, and by -1% over four. A virtual machine's first touch of a huge page cost 9 microseconds per 4 KiB, against 2 for a recycled small page |
| Growing each connection's stack to 16 KiB while it is shallow | Copying stacks fell from 2.3 to 1.5% of the shard, in one pair. The collector shrinks them again, and every connection has the larger stack |
| Selector weights in two 32-bit limbs, with 15% fewer vector operations | No change |

[experiments/shard-cpu](../experiments/shard-cpu/README.md) has the second and the last. Two more lost on paper:

- **One random combination of the 33 column checks of `f`** needs a pruned transform per row instead of 33 inner products, for about 45 operations per vector instead of 66. It would add an error of 2^-50 to the proved bound, for 3% of the verifier.
- **Both sums, the subtraction and the checksum in one pass over each ciphertext** would save an estimated 0.04 ms of cache misses. All four would then read the same cache lines, which is the fault that they guard against.

## Why a fleet has no common key

The body's modulus must hold a total, which grows as the roster to the power 1.5, while the sigmas of a refused total's key and noise grow as its square root. The slot key of 256 coefficients then becomes too weak.

| Scenario | Body bits | Security of a refused total at the smallest roster, bits: 256 coefficients | 320 | 380 |
|---|---|---|---|---|
| `fleet.toml` | 24 | 123 | 153 | 182 |
| `million.toml` | 26 | 112 | 141 | 167 |

The rule asks for 135. With independent keys the header has two lanes, so its modulus has 99 bits instead of 80. The fleet's ciphertext has 164 KB and its public key 46 KB. The options were compared by calculation:

| Option | Verdict |
|---|---|
| A wider slot key | At most 126 bits. A secret that is wider than the noise adds nothing, because the attacker can exchange the two |
| 3.3 times the noise that privacy needs | Meets the rule if the modulus stays, and costs accuracy |
| Slot keys of 512 coefficients | Plain ring-LWE, but two lanes again. It saves 11 KB |
| **Slot keys of 320 to 380 coefficients** | One lane holds up to 381. With 320, a meter saves 33 KB of 293 and a deal 29%. **Not built** |

Such a key fills no subring. It is ring-LWE of degree 512 whose secret is over a quarter zeros at known positions, and the estimate assumes that this is as hard as plain LWE of its dimension. The present assumption
alone gives only the figure for 256 coefficients, which is below 128 bits. The promise about thin sums would rest on the new assumption, so it needs an outside review first. It is the largest known saving of bytes for large rosters.
