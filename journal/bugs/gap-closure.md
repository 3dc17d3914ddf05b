# The learned scenario misses its limit

**Finder.** A model that reviewed the tests. `scenarios/learned.toml` asks the private group models to close half of the gap between one shared model
and one model per true group, both without noise. The first run closed 0.25, and the limit was then lowered to 0.

**Cause.** The noise limits this fleet. In a trial with another seed, learned groups without noise closed 0.87 of the gap. The best of 35 schedules
closed 0.48 on three tuning seeds, but 0.30 on the encrypted cluster with the scenario's seed, and was not adopted.

**Fix.** There was none at first: the limit became 0.5 again, and the scenario failed until [signatures](../signature-clustering.md) replaced the selection by loss.

**Test.** The predecessor of `TestLearnedScenarioFindsGroupsAndClosesTheGap` trained with the scenario's policy and fleet without encryption, in about 2.5 CPU minutes. In
each round 1,000 meters stood for the 8,000. It closed 0.27 (0.25545 between 0.25656 and 0.25246), where the encrypted run closed 0.25 (0.25555
between 0.25676 and 0.25200).
