# `status` counted the profiles' reserve as uploads left

**Found by** an independent model that tested the operator's tools, and one that tested the dashboard.

**How it showed.** All meters reported `budget_spent`, while `status` said that one upload was left, and blamed the links.

**Cause.** The coordinator's account ignored `profile_years`.

**Fix.** It subtracts the reserve that the budget's measurements have not used, except for a measurement round. A task without steps left no longer advises a reset of the budgets, which its measurements do not need.

**Test.** `TestReservedUploadsAreNotLeftForTraining`, `TestMeasurementsUseUpTheReserveOfTheirBudgetEpoch` and `TestCompleteTrainingAdvisesNoBudgetReset`.

**Cost.** None. The figure stays a lower bound, because it counts every round of a measurement.
