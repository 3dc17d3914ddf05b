# Finding groups from models and losses alone

## Problem

A learner without signatures selects the model with the lowest loss. On the mixture of linear regressions (`scenarios/mixture.toml`: 10,000 meters, eight groups
of 7 to 25%, 200 weights, 32 rounds, epsilon 4), the earlier optimizer ended at a purity of 0.91 to 0.93 on four of four seeds. Two small groups shared a slot with a loss of 0.75,
while the one free slot was given half of the largest group again and again, and was deserted each time.

Signatures were not tried here. They would double the update, and their k-means does not split again after it has merged, which eight groups in eight slots need.

## Options

These runs use the real optimizer, quantization, noise and release threshold, without encryption. A success is a purity of 0.99. The skewed fleet has shares of 44, 12, 8, 8, 7, 7, 7 and 7%.

| Rules | Schedule | Successes | On the skewed fleet |
|---|---|---|---|
| Split the largest slot | Earlier | 0 of 4 | |
| The same, and merge | Earlier | 0 of 6 | |
| Split the largest slot | New | 0 of 6 | |
| Split by size times squared loss | Earlier | 5 of 6 | |
| The same, and merge | Earlier | 6 of 6, one at 0.27 of the shared error | |
| Split by size times squared loss | New | 11 of 12 | 10 of 12 |
| The same, and merge | New | 11 of 12 | 10 of 12 |
| Also split only from 2.5 times the threshold | New | 9 of 10 | 10 of 10 |
| Also split after two refusals, or after one | New | 9 of 10, 9 of 10 | 9 of 10, 9 of 10 |
| Also the mean model after two refusals, without merging | New | 12 of 12 | 12 of 12 |
| All rules (chosen) | New | 12 of 12 | 12 of 12 |
| All rules, on seeds that were not used before | New | 24 of 24 | 12 of 12 |

The earlier schedule had 30% shared rounds, a rate of 0.02 and a momentum of 0.8. The new one has 10%, 0.03 and 0.6, the last two as with signatures. By itself it finds no further group, but with
the split by loss it finds them about five rounds earlier. With four groups in eight slots, the size limit raised the successes from 3 of 4 to 10 of 10.

## Wrong guesses

Merging was expected to matter most. It rescued one run with the earlier schedule, and changed no outcome with the new one, even at 40,000 meters (5 of 5 either way, once three rounds earlier).
Two copies of one model rarely stay in balance, so one falls below the threshold and frees its slot. Merging remains for the runs in which they do.

The last failures were not mixed slots. A group of 7% had lost its slot, and its members were scattered over all the others, about 100 in each, so no split could collect them.
Their error is 1.4 under another group's model but about 1 under the mean of all models, so a slot with that mean attracts exactly them.

## On the encrypted cluster

| Seed | Purity | Error | Best shared model | True vectors |
|---|---|---|---|---|
| 41 | 1 | 0.092 | 0.737 | 0.080 |
| 44 | 1 | 0.085 | 0.739 | 0.080 |
