# The synthetic fleet

## Problem

A simulated round needs a year of readings for each of 40,000 homes within 30 s. Storing them takes 1.5 GB, so they are
regenerated, and a day must come out the same whichever range is requested. The fleet must also be as hard to forecast as
real homes, and must not exaggerate what grouping gains.

## Design

- Every (home, purpose, day) has its own SplitMix64 stream. One 64-bit draw per hour indexes tables of lognormal quantiles,
  so the hourly loop calls neither `exp` nor `log`. 400 days take 140 us (three runs within 1%, AMD EPYC), or 5.6 CPU
  seconds for 40,000 homes.
- State that crosses midnight has bounded memory. The battery starts a day with what the previous day would have left from
  empty; a vehicle adds the rest of the previous day's session; trips are drawn per 14-day block; a home's level
  interpolates random values ten days apart. Only gaps replay from day 0, which costs two draws per gap.
- Groups overlap. All profiles share the distributions of size and noise, all but night shift share the routines, and a
  home has a heat pump, solar array or vehicle outside its profile with probability 3% each.

## Calibration

Mean absolute error of two baselines, divided by each home's mean absolute load and averaged over homes. The parameters
were chosen once from typical appliance ratings and were not adjusted afterward. No learned model was consulted.

| Homes | Same hour yesterday | Mean of 7 days | Net kWh a year |
|---|---|---|---|
| Real: London (first 60) | 0.53 | 0.45 | |
| Real: Sydney (35) | 0.90 | 0.77 | |
| Real: Vancouver (15) | 0.52 | 0.44 | |
| Real: Fontana (12, solar) | 0.57 | 0.53 | |
| Real: Swiss (first 60, much electric heating) | 0.44 | 0.42 | |
| **Synthetic, reference shares (1,000)** | **0.61** | **0.53** | 4,400 |
| `standard` (200, as for each profile) | 0.61 | 0.52 | 4,100 |
| `heat_pump` | 0.43 | 0.39 | 8,000 |
| `rooftop_solar` | 0.67 | 0.57 | 200 |
| `electric_vehicle` | 0.87 | 0.77 | 6,200 |
| `night_shift` | 0.66 | 0.56 | 3,900 |
| `storage_heater` | 0.39 | 0.40 | 9,500 |
| `solar_battery` | 0.80 | 0.74 | 300 |
| `holiday_home` | 0.72 | 0.84 | 1,600 |

No real home here is labelled with a vehicle, a battery, night shifts or holiday use, so those four profiles are plausible
but unvalidated. The fleet has one climate, no cooling, no public holidays and no daylight saving.
