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

## A second set of inputs

These are single runs on four cores. Only the first two rows had those cores alone.

| Command | Input | CPU seconds | Peak MB |
|---|---|---|---|
| `demo` | Its own; 61 s in all | 196 | 1,130 |
| The quick start, after `go install` | Its own; 53 s in all. The figures are the simulator's | 126 | 1,340 |
| `plan` | 1,700 homes; 730,000 with load profiles | 0.1; 0.1 | 22 |
| `authority enroll` | 500,000 scattered IDs; 10 more | 17; 1.8 | 409; 252 |
| `authority credentials`; `task`; `revoke` | That fleet | 16; 1.1; 1.0 | 429; 252; 215 |
| `train` | 376 Swiss homes | 93 | 57 |
| `evaluate` | 15 Vancouver homes, three seeds | 123 | 211 |
| `forecast`; `groups`; `quality` | The backup of `profiles.toml`, and ten years of hourly weather | 0.3; 0.1; 0.1 | 32; 26; 24 |

`train` takes 0.25 s per home on both pilots, and `evaluate` and `enroll` stay below the manual's figures per home, so nothing was changed.
