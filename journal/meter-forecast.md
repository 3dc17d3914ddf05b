# From eight models to one home's forecast

## Problem

A meter has eight models and its own history. It must produce a median, quantiles and an expected value whose sum over homes
has no bias, also when it is new, has just changed its habits, or gets no weather. Figures are mean absolute errors in kWh on the
tuning fleet (see [forecasting-model.md](forecasting-model.md)); compare them only within a table or paragraph.

## Mixture and fine-tuning

| Option | Shared | 8 groups |
|---|---|---|
| Mixture by the error of the last 28 days | 0.2670 | 0.2620 |
| Temperature of 3 or 15 hours' error (from 7; now 5) | | 0.2622, 0.2622 |
| Last 56 days | | 0.2616 |
| Prior weights by group size | | 0.2619 |
| Fine-tuning, 4 passes at rate 0.05 | 0.2615 | 0.2594 |
| Fine-tuning, 12 passes at rate 0.04 (chosen) | 0.2607 | 0.2591 |

Fine-tuning gains more than grouping and removes two thirds of its gain. It hurt the prototype on short histories, so the
fine-tuned model is trained without the last 28 days and enters the mixture as a ninth candidate. That needs no separate rule
for when to use it.

## Drift

All test homes start as standard homes and take their drawn profile on the first test day. Over the next 112 days the groups
reach 0.2715 and the shared model 0.2809: a gain of 3.3%, which fine-tuning does not replace (0.2709 and 0.2795), because a
home's own past no longer describes it. This is the best case for groups that I found. Windows of 14 and 56 days gave 0.2716 and
0.2720, so 28 stays. Drawing half of the training days from the last 56, to follow drift in training too, raised the error
without drift from 0.2704 to 0.2716 and was dropped.

## Bias of the expected value

A fourth output with squared loss, added to the 28-day mean, has a fleet bias of +0.2% on the tuning fleet. I expected clipping
to bias it there, and it did not. It is biased when the test season differs from the training data, so the meter subtracts its
mean excess of the last 28 days, shrunk by one week of zeros:

| Fleet bias | Without | With |
|---|---|---|
| Tuning fleet | +0.2% | +0.5% |
| 12 rounds on 60 summer days | -3.1% | +0.1% |
| Sydney | -5.7% | -1.3% |
| Sydney, first 49 days | +0.7% | +2.6% |
| Vancouver | -2.1% | +2.0% |
| Fontana | -10.7% | -2.9% |

It costs up to 0.7% of RMSE. The worst case matters more for a grid, so it is on.

## New meters

I expected groups to help most here, as a prior. They do the opposite in the first days: a meter cannot yet tell which model is
its own, and the specialists are wrong for everybody else.

| Days of history | 1 | 2 | 3 | 7 |
|---|---|---|---|---|
| Shared | 0.3017 | 0.2888 | 0.2790 | 0.2674 |
| Groups | 0.3147 | 0.2919 | 0.2825 | 0.2650 |
| Groups, interquartile mean in place of the mean | 0.3107 | 0.2908 | 0.2814 | 0.2648 |

The interquartile mean recovers a third of one day's loss, and a size prior nothing; neither is in the product. Publishing the
shared model as a ninth would cost every meter 4 KB per round.

Training on shortened histories does help. With 3 days of history, 0 and 2 shortened days out of 32 gave 0.3063 and 0.3014, and
in a later run 2 and 4 gave 0.2993 and 0.2980, at no cost with full history.

## A failed weather feed

A shared model trained with weather scored 0.2752 with it and 0.3056 without, worse than a model that never had any (0.2865).
Hiding the weather on 2 of the 32 training days, with an input that says so, gives 0.2753 and 0.2905.

## Which days the file holds

The file used to hold the day after the last day of readings. The first reading after midnight therefore replaced today's
forecast with tomorrow's. Three rules were considered for two days:

| Rule | Result |
|---|---|
| The clock's today and tomorrow | Fails for a recorded file that is months old, which is how most people first try the meter |
| The last day of readings and the next | For a file that ends at midnight, the first day is already over, and the first row changes its meaning |
| The day of the first hour after the readings, and the next (chosen) | The same two days before and after the first reading of a day, and the first 24 rows are as before for a file that ends at midnight |

Readings that are up to three days late also get the days up to the clock's tomorrow. Today's rows are computed again instead
of being kept, since a day's forecast reads only earlier days; that needs no state and lets new models improve them.

## Negative values

On 617 real meters, 7.7% of the 10% quantiles of homes without export were negative. The floor of zero applies until the first
negative reading, and is part of the forecaster, so `evaluate` scores what a meter writes. For such a home it can only lower the
absolute, squared and pinball errors. It raises the expected value slightly where that was negative; the effect on the fleet's
bias was not measured.
