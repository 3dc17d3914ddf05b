# A starved meter with correct settings had the outcome misconfigured

**Finder.** It was known from runs on a starved processor.

**Cause.** A new worker has ten windows to check the settings before a check-in. No answer counted as a failed check.

**Fix.** Without any answer the outcome is `missed`, which `--rounds` does not count, and the log names the cause. The meter still stays out of that round, uncharged.

**Tests.** `TestUnansweredCheckIsNoMisconfiguration` and `TestOnlyAFinishedCheckGivesTheOutcomeMisconfigured`.
