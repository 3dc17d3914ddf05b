# An earlier request allowed a measurement of untrained groups

**Found by** an independent tester of the operator's tools.

**How it showed.** A measurement of trained groups was stopped before it had a result, and a task discarded the models. `operator measure` then opened a round for the untrained groups without
`--allow-untrained`, which costs each home its yearly upload. Without the first request, it refused.

**Cause.** Any request of the current year counted as the operator's consent.

**Fix.** Only a request for the same groups does.

**Cost.** None.

**Test.** `TestMeasureOfUntrainedGroupsNeedsItsFlagOnceForThoseGroups`.
