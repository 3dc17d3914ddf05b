# Privacy noise made `forecast` refuse right demand

**Finder.** The developer of the refusal, and the tester who reviewed it. A pilot of 600 homes with 90 days of a steady load was refused for an error of about 30%, and erred by 2 to 3%.
The tester also found that a pilot of 600 homes with *complete* histories lost 33 to 56% of its days at epsilon 4, and that a short period of release 39375743 was never refused, with errors of 10%.

**Cause.** Three estimates took noise, or an absent value, for evidence.

- The error of the missing readings was the posterior's variance less that of the noise. That leaves the prior's part, which grows with the noise.
- The probes' estimate was clamped at zero. It was therefore mostly noise in a small group, and zero in half of them and in every record of version 1.
- Each of the 39 gaps counted from two standard deviations on, so most measurements had a false one.

**Fix.** The error now comes from a second posterior, which has no privacy noise. Its daily error is the value within the probes' confidence interval that is nearest to a typical one:
2.5% of the day's response to the weather and the season, for a complete year. Each kind of gap counts only if its 13 segments together pass a chi-square test.
The refusal also states the error of the sum of all groups, and `--allow-uncertain` prints it as a warning, so an operator can tell which rows are right.

The cells are the percent of days that pass, before and after, for the mean of 150 synthetic homes in six seasons. The pilots have one round, and the others three.

| Histories | Group | Steady load | Standard | Vehicle | Heat pump | Solar | Battery |
|---|---|---|---|---|---|---|---|
| Complete | Pilot of 600, epsilon 4 | 49, 100 | 67, 100 | 67, 100 | 65, 100 | 44, 100 | 67, 100 |
| A quarter has 60 days | 700 a round | 75, 100 | 61, 100 | 75, 99 | 70, 72 | 63, 56 | 30, 36 |
| 90 days | 8,000 a round | 51, 100 | 15, 76 | 10, 49 | 1, 1 | 0, 0 | 0, 0 |
| 90 days | Pilot of 600, epsilon 100 | 0, 96 | 0, 81 | 0, 96 | 0, 0 | 0, 0 | 0, 4 |
| 90 days | Days that really move by over 5% | 0 | 0 | 2 | 12 | 31 | 58 |

**Cost.** Over ten kinds, four patterns of histories and five levels of noise, the right days that are withheld fell from 27 to 13%. Of the 5,355 days that had moved by over 5%, 643 pass, and 301 did before.
Of those, 467 are holiday homes, whose residuals do not follow the weather, and 131 others are in pilots whose privacy noise alone is about 50% or more. That is a [known issue](../../docs/known-issues.md#open-bugs).
A fleet with a solar or battery group still gets almost no day from 90 days of readings, because nothing tells their right days from the wrong ones. No format changed.

| Option | Outcome |
|---|---|
| A typical error in proportion to the sum of the hours' responses | What shrinkage leaves of the noise adds up over the hours, and four of five runs of the first pilot were refused |
| No allowance for a response that the noise hides | 872 moved days passed |
| Print only the groups that pass | Not built. A job that adds up the rows would count the others as zero |

**Test.** `TestPrivacyNoiseRefusesNoShortHistoriesOfASteadyLoad`, `TestPrivacyNoiseRefusesNoCompleteHistories`, `TestProbesThatAreLostInTheNoiseDoNotCountAsZero`, `TestShortPeriodOfAnEarlierReleaseIsRefused`,
`TestRefusalStatesTheErrorOfAllGroupsTogether` and `TestUnreliableProfilesGiveNoDemand` fail without the fix.
