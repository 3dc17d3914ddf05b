# The model, its recipe, and what grouping is worth

## Problem

The system exists because one shared model is said to forecast badly. An earlier prototype found that eight blind groups
beat a well-built shared model by under 1%, and that its forecasts summed to 16% too little. The goals were a gain of 3%,
an unbiased expected value and calibrated quantiles, without weakening the shared model.

## Method

Tuning used synthetic fleet 1000: 6,000 training homes, 1,000 per round scaled to 40,000, 240 rounds, epsilon 4, and 1,000
other homes on the next 112 days. Every change to the model was tried on the shared model too, except where a cell is empty.
Rows are single runs; three runs that differ only in initial weights and noise gave 0.2705, 0.2701 and 0.2708, so
differences under 0.0005 mean nothing. Fleets 1 to 3, London and Swiss were first run after the recipe was fixed.

## Results (mean absolute error, kWh)

| Change from the first version | Shared | 8 groups |
|---|---|---|
| First version: the prototype's recipe, 24 hourly features, four outputs | 0.2761 | 0.2713 |
| No noise | 0.2749 | 0.2685 |
| True groups, with noise | | 0.2713 |
| Shared rate 0.02, 0.07 (from 0.04) | 0.2772, 0.2772 | |
| Group rate 0.015, 0.05 (from 0.03) | | 0.2721, 0.2720 |
| 24 shared rounds (from 72) | | 0.2719 |
| Clip norm 0.1 (from 0.02) | 0.2763 | 0.2715 |
| One gradient in place of 8 local steps | 0.2761 | 0.2718 |
| Lower weights on the quantile and mean losses | 0.2753 | 0.2713 |
| A second Adam step on the pooled gradient of all slots | | 0.2723 |
| Shrinking slots toward their mean | | 0.2718 |
| Lower rate for the 2,304 context weights | | 0.2714 |
| Weight decay 0.05 | | 0.2710 |

| Change from a second base (weight decay 0.05, loss weights 0.35 and 0.2) | Shared | 8 groups |
|---|---|---|
| Base | 0.2755 | 0.2717 |
| Weight decay 0.15 | 0.2751 | 0.2714 |
| Initial feature weights 0.12 and output weights 0.2 (from 0.25, 0.1) | 0.2747 | 0.2704 |
| Initial context weights 0.03 (from 0.1) | 0.2753 | 0.2709 |
| Second-moment decay 0.99 (from 0.95) | | 0.2710 |
| First-moment decay 0.9 (from 0.8) | 0.2762 | 0.2719 |
| Local rate 0.4 (from 0.15) | 0.2779 | 0.2724 |
| Median loss smoothed over 0.04 (from 0.1) | 0.2750 | 0.2711 |

| Change from the final recipe | Shared | 8 groups |
|---|---|---|
| Final: the changes above that helped, group rate 0.02, local rate 0.1 | 0.2756 | 0.2705 |
| Without seven of the new features (quantiles, recent mean, evening, cooling) | 0.2753 | 0.2704 |
| 4 slots, 16 slots | | 0.2712, 0.2704 |
| No shared phase; the same without revival | | 0.2708; 0.2703 |
| One model of 8,000, 16,000, 32,000 parameters | 0.2739, 0.2724, 0.2727 | |
| No noise, at rate 0.04 and 0.06 | 0.2750, 0.2748 | |

- The gains did not add up: all the tuning together is worth 0.2 to 0.3%. The error is mostly the homes' own randomness.
- The new features do nothing for the median. They stay because they lower the pinball loss by 1.2 to 1.6%.
- **Much of the groups' gain is only capacity.** One model of 16,000 parameters gets 60% of it, with half the values to upload.
- Privacy is not the limit: on the test fleets, true groups without noise beat the shared model by only 1.8%.
- Revival does not change the error of a long run. Without a shared phase it cuts refused slot-rounds from 241 to 27.
- I expected to share strength between slots (pooled step, shrinkage), since each has an eighth of the meters and all the
  noise. Neither helped, in long or short runs.
- **The 3% goal is missed.** The tuning fleet showed 1.9%; the three test fleets show 1.4, 1.2 and 1.0%. Part of the drop is
  probably selection on the tuning fleet, and part that 1,000 homes per round (2,000 in the test) add sampling noise, which
  costs the otherwise quiet shared model more. With all 40,000 the gain may be a little lower still.

## Short runs

Twelve rounds of 3,500 meters end at 0.2663, 0.2720 and 0.2748 on three fleets, from 0.2831, 0.2821 and 0.2981 after the three
shared rounds, with 6 or 7 groups released in the last round. Ten rounds of 3,000 release 3 to 6. Groups gain more here
(1 to 3%), because the shared model is far from converged.

A phase of three rounds has no warm-up, and its first Adam step overshoots: the error after round 1 is 0.28 to 0.38, against
0.24 to 0.30 with a warm-up of two rounds (six fleets). The final error is the same and the warm-up released slightly fewer
groups, so it was not adopted. Read a short run's progress from its untrained or shared model, not from round 1.

## Small pilots

The prototype's rates failed on real data, because a few homes stand in for 40,000 and the model memorizes them.
`clustered_private` by the factor on the server's rates:

| Training data | Home-days | 0.01 | 0.03 | 0.1 | 0.3 | 1 |
|---|---|---|---|---|---|---|
| Sydney, first 49 days | 800 | 0.3531 | **0.3520** | 0.3620 | 0.4019 | |
| Vancouver | 2,300 | 0.3679 | **0.3643** | 0.3672 | 0.3751 | 0.3853 |
| Sydney | 6,000 | 0.2659 | 0.2643 | **0.2639** | 0.2651 | 0.2660 |
| Synthetic, 250 homes, 37 days | 9,250 | | 0.2579 | **0.2556** | **0.2556** | 0.2588 |

The square root of home-days over a million hits each optimum, and needs no validation runs. It ignores that many homes share
few dates: on Swiss (37 dates) the shared model still overfits, with 0.744 at epsilon 1 and 0.760 at epsilon 16. That was
seen on test data, so the rule was left alone.
