# The count gate

## Problem

No total may be decrypted from fewer than 200 contributors, but nobody may learn a meter's group.
The size of each group must therefore be computed under encryption, and checked before its total is
opened.

## Options

These were compared by analysis; only the last was built.

| Option | Flaw or cost |
| --- | --- |
| The coordinator decrypts everything and discards thin totals | A breached coordinator keeps them. |
| The committee decrypts exact counts first | Two rounds whose rosters differ by one meter reveal its group. |
| A secure comparison of the exact count with 200 | Several rounds of interaction among meters, and the result still reveals a meter's group at the boundary. |
| A noised count compared with 200 | With a sigma of 19 meters, a group of 199 passes 48% of the time. |
| **A noised count compared with 200 + 7.1 sigmas** | Groups somewhat above 200 are refused too. |

The count is one more coordinate of the update: `ClipNorm` in the meter's slot, with the same noise.
It is in the header, so the members decrypt it from 257-byte shares without seeing a body. Each
slot's key has its own header coefficients, so refusing a slot means withholding those.

## Numbers

The sigma of a count, in meters, is `NoiseMultiplier * sqrt(contributors / h)`, which hardly depends
on the roster size. With the default multiplier of 15.7 and a full roster it is about 18.8, and the
threshold is 333 or 334 for rosters from 300 to 1,000,000.

| Group size | Probability of release, threshold 334 |
| --- | --- |
| 199 | below 2^-40 |
| 300 | 4% |
| 334 | 50% |
| 400 | 99.98% |
| 470 | above 1 - 2^-40 |

The margin uses the sigma of the actual contributor count. With 70% of the roster uploading, the
threshold is 312.

At 4,000,000 meters the threshold is 910. This was not expected: the body modulus is at its 26-bit
limit, so the scale cannot rise, and the minimum sigma of 6.4 is five times what privacy needs.

## What it does not stop

A meter with a stolen key can encrypt any count, and so push a thin group through. The noise on the
total is there regardless, because every meter noises every slot. `DecodeGate` refuses a sum with
fewer than the minimum number of contributors, whose noise would be too small.
