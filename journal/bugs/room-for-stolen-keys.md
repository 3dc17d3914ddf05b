# Room for uploads and deals at their bounds

## Problem

A validity proof bounds an upload, but a bounded upload can still be far from an honest one: it may put its whole
norm into one coefficient. Parameters that are sized for honest noise then decrypt wrongly, and an inflated count
carries a thin slot past the gate.

## The header

The header has room for `stolen_key_bound` uploads and 19 deals. In the reference set that takes `q` from 84 to 93
bits and `c0` from 39 to 50, which is 10.2 KB per upload. The per-upload and per-deal allowances are rounded up to
integers (3,961, 10,768,343 and 310), so that another implementation reproduces the sizing from three constants
instead of a chain of square roots.

## The body

| Option | Reference body | 8 x 45,000 | 600 meters, 4 stolen keys |
|---|---|---|---|
| Size it for honest meters, and let a coordinate wrap | 20 bits | 20 bits | Wraps when the honest total is above 2 sigmas |
| **Add `stolen_key_bound` slot norms** | 21 bits, 4.1 KB more | 24 bits, 20% more | 17 bits, never wraps |

The design had the first row, on the ground that in the reference set a coordinate wraps only if its honest total is above
86,000. That does not carry over: a slot's norm bound grows with the noise and the dimension, so in a pilot or with a
large model a fraction of the stolen keys is enough. A wrapped total is not the sum of the receipted updates, which
is the first promise, so the bytes are paid.

## What fits

`plan` lowers the default stolen-key bound until the header fits 100 bits, and warns when it did. The first version
lowered it as far as needed, and so accepted 12 slots for 37,000 meters with a bound of zero. It now stops at a tenth.

| Online meters | Slots | Default bound | 1% of the smallest roster |
|---|---|---|---|
| 600 | 8 | 4 | 4 |
| 40,000 of 300,000 | 8 | 154 | 154 |
| 300,000 | 8 | 2,400 | 2,400 |
| 1,000,000 | 8 | 2,862 | 8,000 |
| 3,000 of 4,000 | 12 | 14 | 14 |
| 600 | 16 | 1 | 4 |
| 40,000 | 12 | Refused | |

## The threshold

The threshold rises by `R/C` for each of up to 199 stolen keys: from 332 to 457 for the default plan, and by 26 in a
pilot of 600. A threshold for 200 *honest* meters would be 1,240 in the reference set and refuse the three smallest
groups in every round, so the promise counts distinct meters.
