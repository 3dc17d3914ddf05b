# Simulating dishonest meters

## Problem

The validity proofs claim that an invalid upload or deal is refused, and that valid ones do bounded harm. Unit tests
show the first for single messages. Nothing showed it for whole rounds with faults, and nobody had measured the second.

## Seating a bad dealer

Sortition gives 165 or more tickets. The coordinator seats 100 at random, asks the first 26 to deal, and reviews the
first 20 deals. A meter chosen before the round would almost never be reviewed.

| Option | Verdict |
| --- | --- |
| Choose among the winners of sortition, before check-in | A ticket is among the first 20 with probability 12% or less, so most rounds would test nothing |
| Give every ticket an oversized key | `count` has no meaning, and no honest deals remain |
| Tell the coordinator whom to seat | Production code would get a hook that selects the committee |
| Corrupt members after the draw | Chosen |

A ticket commits to the public key's piece, but not to the flooding noise, so a seated member can still oversize that.
Every load process derives the same dealers from the published committee. Honest deals wait until the driver has heard
that the bad ones are stored. The cost is that the simulator never deals an oversized key; the tests of `keyshare` do.
With 19 bad dealers and random faults, all 19 were refused and listed in each of 6 rounds.

## The most harmful valid upload

A valid upload may replace its noise with any vector of about the same norm, in every slot. That is 9.2 clip norms among
40,000 meters, and 17.6 among 4,000. `experiments/poisoning` trains without encryption, once per strategy. These are
errors in kWh per hour for seed 1; untrained models have 0.3309.

| Strategy | 38 of 4,000, 16 rounds | 280 of 40,000, 16 rounds | 280 of 40,000, 240 rounds |
| --- | --- | --- | --- |
| None | 0.2791 | 0.2752 | 0.2685 |
| The whole norm in one encrypted coordinate | 0.2786 | 0.2767 | 0.2699 |
| Against the last step | 0.2796 | 0.2769 | |
| Lower every weight | 0.2806 | 0.2781 | |
| Raise the hidden biases and the output weights | 0.2816 | 0.2769 | |
| Raise the output and linear weights | 0.2848 | 0.2789 | |
| Move every weight away from zero | 0.2842 | 0.2818 | 0.2878 |
| Ascend the signs of the attackers' own gradient | 0.2935 | 0.2821 | 0.2869 |
| Ascend the signs of the true gradient, which no attacker knows | 0.2980 | 0.2842 | 0.2877 |
| **Raise every weight** | 0.2940 | 0.2818 | 0.2914 |

The first column used `-max-participations 12`, and the last `-sample-count 400`.

The obvious choice, one coordinate at its bound, is nearly harmless to training: the rotation changes in each round, so it
acts as more noise. Opposing the last step only slows training. Raising every weight needs no data and no coordination, and
did most harm over a whole task. The likely reason is that Adam normalizes each coordinate, so a small constant push wins
wherever the honest gradient is small. `at_bound` uses it when meters train, and one coordinate otherwise, since that is the worst case for decryption.
Strategies that lower the counts to have groups refused, or that plan over several rounds, were not tried.

The proof bounds the bias per round, but without a further limit the whole stolen-key bound cost about 40% of a long task's gain.

## With the limit on participations

Those runs let a stolen key upload in all 240 rounds, which the servers then allowed. They now refuse a meter after `max_participations`,
so an attacker must choose 32 rounds per key. These are the errors of "raise every weight" for 280 of 40,000 meters, with
`-round-count 240 -sample-count 400`. Healthy training has 0.2685 under both seeds.

| Rounds in which the keys spend their uploads | Seed 1 | Seed 2 |
| --- | --- | --- |
| All, without the limit (`-unlimited`) | 0.2914 | 0.2855 |
| Spread over all 240 | 0.2706 | 0.2711 |
| Spread over 121 to 240 | 0.2725 | 0.2724 |
| 105 to 136 | 0.2710 | 0.2712 |
| 209 to 240 | 0.2725 | 0.2728 |
| **1 to 32** | 0.2751 | 0.2739 |

The limit lowers the worst case from 8.5% to 2.5%. The first rounds are the worst, although training has 208 rounds left to recover; why
was not investigated. With the attack in rounds 1 to 32, 357 keys give 0.2753 against 0.2681, and 28 keys 0.2686 against 0.2678.

The experiment gives every slot the largest norm of one slot, 9.2 clip norms. One upload reaches only 6.8 in all eight at once, because
the slots' remainders share a bound, so these figures are somewhat high.

## With signatures and model differences

The figures above are of training that chose the model with the lowest loss. With signatures, and group models that are differences from a shared one,
the same attack in rounds 1 to 32 does more harm: 0.2832 against 0.2680, and 0.2844 against 0.2678 with the second seed, or +5.7% and +6.2%.
That is about a quarter of the training gain instead of a tenth. [The cause](#why-the-bias-has-grown) is the shared model, which every group's model includes.

| 280 of 40,000, 240 rounds, seed 1 | Rounds of the attack | Error |
| --- | --- | --- |
| Move every weight away from zero | 1 to 32 | 0.2865 (0.2750 with seed 2) |
| Ascend the signs of the attackers' own gradient; of the true gradient | 1 to 32 | 0.2745; 0.2739 |
| Raise every weight | 16 to 47; 209 to 240 | 0.2831; 0.2842 |

With 28 keys, both of the worst strategies give 0.2683 against 0.2679. In a task of 16 rounds, raising every weight gives 0.2956, 0.2839 and 0.2878 against 0.2743.
No strategy here moves the centroids.

## Why the bias has grown

The 7.8% is the worst seed of a task of 16 rounds, and the 2.5% belongs to one of 240. These runs raise every weight with 280 of 40,000 meters and `-sample-count 400`, and change one part of the training each.

| Training | 16 rounds, seeds 1 to 3 | 240 rounds, attack in 1 to 32 |
| --- | --- | --- |
| The product | +4.1%, +4.0%, +3.5% | +5.7%, and +6.2% with seed 2 |
| No signatures, and so independent models | +5.4%, +3.7%, +3.3% | **+1.2%** |
| Only the shared model | +16%, +11%, +11% | +8.1% against the product's healthy run |
| The shared model's second moment decays by 0.9 instead of 0.99 | | +5.9% |
| Gradients are pooled by squared size | +4.6%, +4.1%, +3.0% | +3.0%, and +1.9% with seed 2 |

So short tasks have not regressed through the signatures, and long ones have, because the shared model now trains throughout. The likely mechanism is that a stolen key pushes in all eight slots, and the pooled gradient adds those pushes
linearly but the slots' noise only in quadrature. Adam divides by that noise. The guess that the attack's large second moment slows the recovery was wrong.

Pooling by squared size gives the small slots, whose means a key moves most, less weight. It also lowers `outward` from 6.9 to 1.1%, but an attack in rounds 209 to 240 only from 6.0 to 4.6%. It costs a healthy task of 240 rounds nothing.
With 8,000 meters and 50 rounds, it raises the error by 0.0007, 0.0003, 0 and 0.0001 in four seeds. Their mean is about the margin by which `learned.toml` passes, so it was not adopted.
It would change no policy, format or protocol, because the log holds each round's resulting models.

## Limiting a slot's influence

Printing each slot's size and norm showed more than the pooled push. The stolen keys' counts release the *empty* slots, whose means then have a norm of 5.7, where no honest mean exceeds 1.
Small groups' differences are ruined first, their meters move to other slots, and the remaining slot is smaller still. By round 32 all 40,000 meters were in one slot, and a refused slot never trains again.

A slot's squared norm, less that of its noise, is now compared with a limit that follows the median meter's slot. Its influence is the limit divided by that, and at most 1.
These runs have 280 of 40,000 meters, 240 rounds and `-sample-count 200`. Healthy runs give 0.2674 to 0.2687. Each row adds to the one before it, unless it says otherwise.

| Option | Rounds 1 to 32 | Rounds 209 to 240 |
| --- | --- | --- |
| Before | 0.2862, 0.2847 | 0.2799, 0.2817 |
| Independent models, as in 7ec67bb | 0.2700, 0.2701 | 0.2726, 0.2725 |
| Only the pooling has influences, with a limit of 1.5 medians | 0.2765 | |
| They also multiply the differences' rates, and a refused slot's difference decays | 0.2697, 0.2715, 0.2709 | 0.2770, 0.2773 |
| Their mean multiplies the shared rate | | 0.2733, 0.2744 |
| **Its square does, with a limit of 1.25 medians and at least 0.4, and without that decay** | 0.2702, 0.2693, 0.2693 | 0.2701, 0.2712, 0.2713 |

The late attack works through the shared step alone: with a hundredth of that rate it did almost nothing, and without the differences' steps it did more harm. Adam undoes a smaller gradient, so the rate has to fall.
Halving the shared rate for the whole task left 0.2749 and 0.2742. Squared influences did not help, and the decay of refused slots changed nothing in the last option.

An attacker who knows the rule adds the same amount to every slot's *mean*. With `-max-mean-norm` of 0.35, 0.5 and 0.8 in the last 32 rounds, a prototype of the last option erred by up to 1.6, 2.0 and 1.8% more, and the product by 2.3% at 0.5.
Independent models gave up to 0.8, 1.0 and 1.7%, and the earlier training 1.7, 2.3 and 3.6%. Spreading the uploads over rounds 121 to 240 gives 2.1 and 1.9%, and attacking only the large slots gave 0.9%.
The keys can now slow the shared model by filling empty slots. In a task of 16 rounds, `spike` and `raise-all` did about as much harm as before, or less. No strategy moves the centroids, which have no such limit.

**The first version cost as much as pooling by squared size:** 0.0003 in each of four seeds, with 8,000 meters and 50 rounds. It allowed 10% for the noise's norm, which the uploads' rounding alone can exceed, so it limited honest small slots.
With the rounding's bound, four deviations and the floor of 0.4, an honest task limits about 7% of its slots, and their mean influence is 0.98.

| `learned.toml` without encryption, 1,500 sampled meters | Seed 18 | 19 | 20 | 21 |
| --- | --- | --- | --- | --- |
| Error before; after | 0.25416; 0.25359 | 0.26906; 0.26936 | 0.25817; 0.25777 | 0.26428; 0.26435 |
| Purity before; after | 0.885; 0.861 | 0.883; 0.886 | 0.857; 0.857 | 0.897; 0.892 |

After fine-tuning, London and the Swiss homes are within 0.0001 of their earlier errors, and Sydney, Vancouver and Fontana are 0.2, 0.1 and 0.9% better. The encrypted `learned.toml` was not run.
These runs precede the rule that [only a round with a norm above 1](bugs/influence-limit-slowed-honest-groups.md) is limited.

## Mistakes

- The first encrypted run with 28 such meters showed +0.08%, where the experiment predicted several percent. The simulator
  rotated the direction by the round's number, and meters rotate by the training step, which differs because each weather
  update uses up a number. The attack was random noise. With the step it gives +1.4%.
- A meter with both a duplicate and a truncated upload produced a false violation: the duplicate committed first, and the
  replica answered the truncated request with that receipt. The duplicate now starts afterwards.
- A larger demo fleet was expected to keep all four groups. From 2,400 to 3,200 meters, the smallest group after the split rose
  from 288 to 483, against thresholds of 281 and 285. Meters desert one slot two rounds later at either size.

## What counts as a thin release

The promise is 200 distinct meters, dishonest ones included. Counting only honest ones would fail the reference round with 280
meters at their bounds, which release a group of 110. Counting all would accept a released group of 199 beside 10 dishonest
meters, although the threshold's allowance should refuse it. So the simulator and the checker excuse fewer than 200 honest
meters only if the dishonest counts can also fill that allowance. Without dishonest meters the check is unchanged.
