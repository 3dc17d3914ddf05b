# Review of the fixes to the meter's guards and processes

An independent tester read the fixes for replaced tasks, bundle ranges, the sampled draw, learners, embedded keys, the log, the dial, `meter status`, the task tag and refused holds.

## Runs

Twelve real meters took part in two rounds beside 400 simulated ones, before and after the fixes below.

| Meters | Result |
|---|---|
| The built-in learner, a correct script, and scripts that use `kill 0`, `timeout` or a background process | Two receipts each, and no process survived |
| Learners that kill or stop their own group | Zeros and `training_failed`; the worker went on |
| A missing interpreter, an invalid executable, a removed program | [Charged for zeros](bugs/learner-that-cannot-start-was-charged.md); fixed |
| A learner that was repaired while its meter ran | `misconfigured` ended within 5 s, and both rounds had a receipt |
| A full pipe as the log | [No forecast](bugs/stalled-log-blocked-the-worker.md); fixed |

The review also fixed [erasure after an invalid flag](bugs/invalid-flag-kept-expired-secrets.md), [the outcome of a starved meter](bugs/starved-meter-was-misconfigured.md),
[a stalled bundle](bugs/typescript-waited-for-a-stalled-bundle.md) and [the interval between profiles](bugs/budget-reset-permitted-a-second-profile.md).

## Tests without their fixes

| Fix | Its test | Added |
|---|---|---|
| A learner's own group | Fails | |
| The log writer | Fails, but does not run a meter | `TestForecastIsWrittenWhileTheLogIsStalled` |
| The read-only disk | Passes if the status omits the problem | `TestStatusReportsAReadOnlyFileSystem`, on a real mount |
| The TypeScript witness | Fails, but passes if `contribute` omits the call | A test in `commands.test.ts` |

## The date

The tests that use released samples, and those of the daemon, its command and the embedded meter, were built with a `time.Now` that is three years ahead, after every lease and certificate of the samples.
None depends on the date. One replica test failed once, because that build takes every temporary file for an abandoned one.
