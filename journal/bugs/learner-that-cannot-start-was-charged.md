# A meter whose learner could not start spent its budget on zeros

**Finder.** It was known from the work on the meter's fixes. An independent tester of those saw three real meters spend all of their epsilon: one with a missing interpreter, one with an invalid
executable, and one whose program was removed after the start. The last also lost its forecast, because each new worker refused the flag.

**Cause.** The meter only looked up the program's path at its start, and treated a failed `execve` like a crash, which it must hide.

**Fix.** At its start and before each check-in, the meter executes the program without input and kills it at once. If the kernel refuses it, the meter is `misconfigured`, and tries again in each window.
A shortage of memory or processes does not count, because it can depend on the readings. The worker and the spooler accept a missing program.

Reading the file's format instead would repeat the kernel's rules for interpreters and architectures. `ptrace` would stop the program before its first instruction, but the unit forbids it.
Waiting for the exit status would catch `python3 missing.py`, but a learner may fail on empty input, or on files of the home. [An attempt](missing-script-was-charged.md) showed that.

**Cost.** One more `execve` per round. A script that logs its starts logged none of three such checks.

**Tests.** `TestCheckStartFailsOnlyIfTheKernelRefusesTheProgram`, `TestMeterStaysOutWhileItsLearnerCannotStart` and `TestOnlyAChildProcessAcceptsAMissingLearner`.
