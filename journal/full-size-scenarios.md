# The long scenarios at full size

## Question

Do `groups.toml`, `narrowband.toml` and `field.toml` keep their limits after the changes to the optimizer, the load profiles, the turns and the sealing rule?
Each needs 32 cores for up to an hour, so they run on one separate machine of that size.

## Results

All runs passed their scenario's limits, with exact totals. Runs with † shared the machine with another of these scenarios.

| Scenario | Commit | Result |
|---|---|---|
| `groups.toml` † | 1ffbaf47 | A purity of 0.907, and errors of 0.2603 against 0.2640 for one model and 0.2606 for the true groups. The fleet's demand errs by 7.4%. Nobody was charged without a receipt in 54 rounds |
| `narrowband.toml` † | 1ffbaf47 | 29.1% of the NB-IoT meters, in 573 s. One eligible meter was charged without a receipt |
| `narrowband.toml` † | 24f7cd73 | 26.7%, in 577 s, and two such meters. This commit rotates the turns' positions; two runs cannot tell whether that caused the difference |
| `field.toml` † | 1ffbaf47; 24f7cd73 | 284; 314 s |
| `field.toml`, alone and alternately | 45e8dceb | 260.2, 252.9 and 257.4 s |
| | c4c58164 | 243.3, 245.5 and 257.5 s |

The optimizer's limit and the estimate of the profiles' gaps changed again after the run of `groups.toml`, and so did the upload window's pauses after those of `narrowband.toml`. `learned.toml` did not run encrypted.

`reference.toml` ran alternately on one machine with AVX2. Commit b42947bd took 38.5, 37.5 and 37.6 s, and 39375743 took 48.1, 41.3 and 42.6 s.
