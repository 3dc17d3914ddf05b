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
| `groups.toml` | 044293f1 | The fleet's demand errs by 7.5%, and nobody was charged without a receipt in 54 rounds |
| `groups.toml` | ee004622 | A purity of 0.909. The fleet's demand errs by 7.3%, and again nobody was charged without a receipt |
| `narrowband.toml` † | 217c059a | 27.3%, in 575 s, and two such meters |
| `field.toml` † | 217c059a | 292 s |
| `uneven.toml` † | 217c059a | 81 s in each round, with 98.8 and 98.7% of the receipts |
| `field.toml`, alone and alternately | 45e8dceb | 260.2, 252.9 and 257.4 s |
| | c4c58164 | 243.3, 245.5 and 257.5 s |

`learned.toml` did not run encrypted.

`reference.toml` ran alternately on one machine with AVX2. Commit b42947bd took 38.5, 37.5 and 37.6 s, and 39375743 took 48.1, 41.3 and 42.6 s.

## Narrow links on three servers

Do the rounds on narrow links keep their limits after the changes to the upload window and to a new meter's first connection? One machine cannot carry these fleets beside three shaped links.
Commit 65ebf895 ran on three servers and 24 load machines, each with 8 virtual cores. The servers were not selected. Every run passed its scenario's limits, with exact totals, and no eligible meter was charged without a receipt,
except in the first row, whose report was not read.

| Scenario | Link, Mbit/s | Round, s | Check-in; review; uploads, s | Elections and degraded members that no kill explains |
|---|---|---|---|---|
| `reference.toml`, one server killed | Not limited | 20.9 | | Not read |
| | 1,000 | 33.6 | 5.4; 0.9; 26.2 | None |
| `reference.toml` | 300 | 88.0 | 16.7; 2.5; 67.6 | None |
| | 100 | 282.8 | 47.1; 13.1; 213.5 | [One election](bugs/downloads-cause-elections-at-100-mbit.md) |
| | 100 | 276.0 | 50.3; 10.4; 212.1 | None |
| | 100 | 296.4 | 48.3; 31.9; 211.0 | Two elections |
| `fleet.toml`, one server killed | 1,000 | 223.9 | 26.0; 1.1; 194.9 | None |
| `first_contact.toml`, one server killed | 1,000 | 231.5 | 27.0; 1.0; 200.7 | The coordinator's leader was [degraded](bugs/shared-link-degrades-the-coordinator.md) during the uploads |
