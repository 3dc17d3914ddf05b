# A timer test failed on a busy machine

**Finder.** A model that ran the tests beside other work. `TestSleepUntilHidesWorkTimeInLongWindow` measured a median excess of 12 ms against its limit of 5 ms.

**Cause.** The excess included the wait for a core, which depends on other processes and not on the timer.

**Failed attempt.** Subtracting the kernel's account of that wait can cancel a real excess on a busy machine, as an independent model found.

**Fix.** The test repeats a window that ended with more than 2 ms of that wait, up to 15 times, and takes the one with the least wait, whatever its
excess. Its statistic and its limit are as before. It takes about 50 s instead of 10 with five runnable threads per core.
`TestSleepUntilLeavesTimeForTimerSlack` also checks the length of each wait with a fake clock. The product is unchanged.
