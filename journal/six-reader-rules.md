# Six fixed rules turn readings into hours

## Problem

The reader derived the meaning of an absent row from whole-file statistics: a channel's density, its share of zeros,
its schedule on nearby days. An idle channel and a failed one can write identical bytes, so each threshold misread some
file, and each fix moved the error. The package had 31 known issues.

## Options

`internal/forecasting/readings/generator_test.go` simulates 20 days of load by minute, and exports them with random channels,
intervals, layouts, jitter, sparseness and outages. These are the results for seeds 0 to 1,999.

| Reader | Wrong hours | Right hours | Refused files |
|---|---|---|---|
| Heuristics (7ec67bb) | 2,997 | 815,539 | 0 |
| Rules, with `--sparse-channel` | 0 | 845,912 | 0 |
| Rules, without it | 0 | 549,709 | 712 |
| Rules, without it, on a meter | 0 | 625,045 | 0 |

The default seeds of the tests, 5,000 to 6,999, have no wrong hour either; `-first-seed` selects others. A prototype also tried counting every absence as zero.
On its 2,000 files that gave 5,713 wrong hours, against 4,705 for the heuristics. We chose the rules: a missing hour costs a
training example, but a wrong one trains the model on a home without its solar export.

With one corrupted row in each of 1,000 files, the heuristics refused 7 files and changed distant hours in 9. The rules do neither.

## Costs

- A logger that omits idle rows needs the flag. The refusal prints it, and a test follows that advice.
- The row before a gap has no known length. That voids 167 of London's 932,154 hours, 103 of Sydney's 294,031, 195 of Vancouver's
  110,635 and 12 of Fontana's 105,096. `--interval-minutes` states the length. All totals are unchanged.
- Time, in three alternating runs on a busy machine: one home-year took 0.12 to 0.14 s before and 0.13 to 0.23 s after;
  3.5 million rows took 5.9 to 9.0 s and 173 MiB before, and 6.8 to 9.1 s and 184 MiB after. The noise exceeds the difference in time.
  Segments stream into hourly bins, and a sample still has 24 bytes, because a meter's memory is tight.

## What failed or changed on the way

- The prototype treated a meter's channel with at most three nonzero values as sparse. That supplies values: it fixes the
  length of those rows, and assigns a long register step to its last interval, which made three hours of seed 5964 wrong. Now only
  a channel with at most three values of any size is exempt, and its rows or steps of unknown length void their hours.
- A channel with only faults counts as not installed. For a sparse one, that made a fault's effect depend on a distant row
  (seed 5224), so its faults now always void their intervals.
- A channel without energy is not required, so a file with an empty import column gave the negated export as its net import. The
  fullest import channel is now always required.
- If inactive tariffs are written as zeros, the zero of one hides an outage of the other. The first guard compared their total
  overlap with a threshold, and the property test showed one corrupted row flipping it (seed 791). Tariffs now count as separate
  if their values overlap for a whole day.
- A grid of bounds for every jittered log lost a row per hour of a drifting logger, and merged the readings of a frequent
  register. Timestamps now move only if 19 in 20 fit distinct bounds. Otherwise segments keep their exact seconds.
- A register that reads 0 for several hours from midnight looks like a daily restart if only the next reading is examined. The next
  different reading decides instead.

## Limits

Each file in `internal/forecasting/readings/limits_test.go` equals one for which the result is right, so no rule can fix it.

| File | It equals | Effect |
|---|---|---|
| One longer interval without an end; drift without seconds | Lost rows | Missing hours |
| A lone register that is idle for over a day | A clock that was set forward | Missing hours, unless `--sparse-channel` and `--interval-minutes` are given |
| A register with faults before its first reading or after its last | A failed sensor | Missing hours |
| `-1` as an error code; a stale register; a jump below 100 kW; a truncated number | Real values | Wrong hours; a warning after 24 identical ones |
| A clock that is set forward by under a day | An idle register | Hours near zero |
| An unmarked outage of a sparse or unrequired channel | An idle channel | Hours without that channel |

An unusual denial of daylight saving in a title is the exception: a person can read it, but no word list is complete.
