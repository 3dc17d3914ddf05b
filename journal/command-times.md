# The time of each command

**Problem.** Only rounds had been timed. These are single runs on a busy machine, so they give CPU time.

| Command | Input | CPU seconds | Peak MB |
|---|---|---|---|
| `readings inspect` | One-minute rows of 30 days; 1 year; 5 years | 0.2; 0.7; 2.6 | 27; 74; 237 |
| The same | Two registers, 5 years | 4.1 | 363 |
| `predict` | The first three files | 0.2; 0.5; 2.6 | 27; 31; 33 |
| `plan` | 3,000,000 homes | 0.2 | 23 |
| `export` | One model | 0.1 | 22 |
| `train` | 110 London homes | 29 | 105 |
| `evaluate` | The same, three seeds | 1,530 | 570 |

The readers are linear, at about a microsecond per row. `evaluate` was the only command for which a user waits.

**Cause.** It trains eight variants on the same homes and days, and each built the same features again: 47% of the training's profile.

**Decision.** The variants of a fold advance together, and share each home's sample of days. A round's eight optimizer steps also run in parallel, and there is an eighth as many barriers.
On the London homes with 12 rounds and one seed, the training took 15.3 s of CPU time instead of 23.8, in one run each. The reports agree except for the order of floating-point sums.

**Not built.** A cache of each day's features across rounds would save at most another tenth, and its memory grows with the pilot.
