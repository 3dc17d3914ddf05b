# A budget reset permitted a second load profile within 330 days

**Finder.** An independent tester of privacy, by reading the code. The manual promised one profile in 330 days without any exception.

**Cause.** The meter tested the interval only if it had counted a profile in the current budget epoch, and the coordinator and `operator measure` did likewise. That was deliberate,
and the first response was to add the exception to the manual. An independent tester of the fixes took it out again: `--reset-privacy-budget` is the printed remedy for spent training, and says nothing about profiles.

**Fix.** The interval runs from the last profile in any epoch. The ledger already had that time. A measurement does not continue in a later epoch, because a meter of the previous release would upload into it twice.

**Cost.** A reset no longer allows repeating a failed measurement early.

**Tests.** `TestLoadProfilesHaveReservedBudgetAndAreUploadedOnceAYear`, whose last step expected the opposite, and `TestBudgetResetPermitsNoSecondMeasurementWithin330Days`.
