# A long refresh interval failed an idle meter every two hours

**Finder.** An independent model that tested the clients gave the lead, from reading the code. A test of the windows reproduced it.

**Cause.** The watchdog ends a round, or the wait for one, after two hours without a refresh. With a `--refresh-interval` near or above that, no refresh was due in time. The meter logged a failed round,
and `meter status` would report `not_running` after three hours.

**Fix.** A longer interval counts as one hour, which leaves a round another hour. A refusal of the value was the alternative, but it would stop meters at their upgrade.

**Cost.** Such a meter has a window of 0.6 s each hour.

**Test.** `TestLongRefreshIntervalDoesNotTriggerWatchdog`.
