# Following the manual: upgrade, demand and a learner

## Problem

Nobody had followed the pages on demand, learners and initial models, or the upgrade from 7ec67bb, with real meter processes.
A model that had written none of the code did so with 981d998. No person at a utility has tried it.

## Setup

Six servers and 600 meter processes shared four cores of a busy machine, so the rounds' times mostly measure that. The meters had a `--training-time` of 12 s,
and of 45 s with the Python learner. They read ten generated files of 374 days, with a known load: 0.4 kW, 0.6 kW more from 17:00 to 21:00, and
0.04 kW per °C below 15. The policies were `plan --fleet-size 600 --online-count 600 --slot-count 1`. Each step ran once.

## Results

| Step | Time | Result |
|---|---|---|
| A round of 7ec67bb | 68 s | 600 receipts |
| Upgrade of the servers, until `operator wait` returns | 1.1 s | The exported model has identical bytes, also under the new task |
| Upgrade of the meters | 16 s | All credentials and old receipts have identical bytes, and every spent epsilon stays 0.627 |
| The next round | 60 s | 600 receipts. Two meters' old and new receipts verify |
| `operator measure` | 64 s | 600 uploads. Every spent epsilon is then 1.103, as `status` says |
| `check-learner`, and two rounds of the Python example | 0.2 s; 90 and 83 s | 600 receipts each. The weights move from 0 to 0.037 |
| `train` on ten homes, and `--initial-models` | 1.4 s | Meters forecast with the new models. A one-slot backup seeds eight slots |
| `predict` | 0.1 s | The same values as the meter's `forecast.csv` |
| The quick start | About 72 s | As documented |

Every other command took under 0.5 s, or 2 s while the meters started. Not tried: systemd, separate machines, a measurement of several groups, the old policy file under the new release, and a round from initial models.

## What went wrong

| Observation | Change |
|---|---|
| The pilot's profile was noise: `forecast` gave -820 to 2,321 kWh where the truth was 542 or 902. `groups` reported a peak at 23:00 and 4.3 kWh less on Sundays, without any error figure | `groups` prints the noise, here 0.99 kW. The manual says that a group needs thousands of homes |
| With a training time of 45 s, the first committee was replaced as silent. That cost 57 s and a draw, and no budget | The manual names `--check-in-minimum`. With 60 s, the next round needed no replacement |
| A pilot's `max_round` of 128 made the changelog ask for a new plan, whose recipe restarted the schedule | The changelog says so |
| `predict` with only the latest weather file gave 1.006 kWh for the meter's 0.921 | The manual asks for all published days |
| `plan --profile-years 3` printed "1.1e+03 days" | It prints 1098 |
| `status` still asked to upgrade meters after the last was upgraded | The manual says that it counts the last two hours |
| `meter status` lists a measurement round as the next training step | It prints `measurement` |
| Directly after `operator wait` had succeeded, `status` showed one replica as catching up | Open. It served a moment later |

## A second run, with the shortened manual

Another model followed it with 711883f on eight cores, on the [upgraded cluster](upgrade-run-through.md) of 600 meters with real London readings, and on a new one. Each step ran once.

| Step | Time | Result |
|---|---|---|
| A new deployment with `--pilot-meters 1-700` of 720 running meters | A round of 34 s | 700 receipts. Its backup seeds eight slots |
| `operator measure` | A round of 33 s | 600 uploads. Every spent epsilon is then 1.290, as `status` says |
| `groups`, `quality` and `forecast`, from the cluster or a backup | 0.02 to 0.04 s each | Noise, as the manual warns: 0.30 ± 0.51 kW for a true mean of 0.47. Both sources give the same forecast |
| `check-learner` | 0.2 s | |
| Six rounds of the Python example | 28 to 47 s each | Two were refused, and the loss then fell from 1.07 to 0.48. All 3,600 receipts verify |
| The quick start's simulation | 31 s | As documented |

| Observation | Change |
|---|---|
| 600 Python learners did not fit into a `--training-time` of 12 s on eight cores, so two steps were charged and refused. `status` and `meter status` named the cause, and 30 s sufficed | The example allows one round first, and says where to run `check-learner` |
| A meter outside the pilot reports `round_failed`, and `no_models` told it to check `--server` | The message also names a refused task, and the manual mentions the report. It still counts as a problem |
| "Pilot: only 1 ranges of meters take part" | Reworded |
| `operator task --initial-models` replaces the models, but the table of commands named only the two other flags | Added |
| The shortened pages on repair, recovery and threats had lost steps and limits, such as stopping every server before a rebuild, and passing the latest task to `meter change-authority` | Restored from the earlier text. Those procedures were not run |
