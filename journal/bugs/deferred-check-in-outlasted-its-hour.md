# A deferred check-in could outlast the hour of its round

**Finder.** An independent tester of the privacy promises, by reading.

**Cause.** The meter compared the round's time with its clock once, before the retries of the check-in.

**Fix.** The retries end an hour after the round's time, and the outcome is `missed`, without a charge.

**Test.** `TestDeferredCheckInEndsAnHourAfterTheTimeOfItsRound`.
