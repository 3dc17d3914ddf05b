# A learner with a missing script or module spent the budget on zeros

**Finder.** An independent reviewer of the limits. With `--learner 'python3 missing.py'`, a real meter was charged for an empty update.

**Cause.** The check before a round killed the program at once, so only the kernel could fail it. The rest was listed as a limit, because a crash on the home's readings must not show in the participation.
But a program that has not read its input cannot have failed on the readings, and would fail alike on every request.

**Fix.** The check gives the program a pipe with one space, and keeps it open. A program that ends with that byte unread and without output is `misconfigured`. One that reads it is killed.
A timeout, `SIGKILL` and `SIGTERM` prove nothing. The check may take `--training-time` at the meter's start and after a failure, and otherwise 0.5 s. Before a check-in its window has a fixed length.
A window of the worker precedes it. The first version had none, so a learner that was stopped after a timeout could still hold a lock, and the next round would have shown that timeout.

| Option | Result, on paper |
|---|---|
| Wait for the exit on empty input | A working learner fails on that too |
| Train on synthetic readings | It also finds a refused model name and a late import. But a working learner may fail on them, or store them as the home's, unless the protocol marks the request. It needs the task's bundle, and the whole training time before a check-in. This is the fix of the remaining open bug |
| Look whether the input is read | Chosen. Until its first read, the program runs exactly as in a round, so no working learner is refused |

**Cost.** A meter with `--learner` checks in 1.2 s later, and starts later by its learner's time until the first read, at most `--training-time`. A learner that opens a file of the home before it reads its request, and fails on
that file, now shows this by staying out. The time that it spends on that file also delays the meter's start. The manual says to read the request first.

**Tests.** `TestOwnModelTrainsWithPythonLearner` has a real meter with a missing script, and `TestCheckStartFailsOnlyIfNoRequestCanSucceed` the other programs. Both fail without the fix.
`TestLearnerCheckBeforeACheckInHasAFixedDuration` and `TestStoppedLearnerDoesNotFailTheNextCheck` cover the windows. The first test's crashing learner was `false`, and now reads its request before it exits.
