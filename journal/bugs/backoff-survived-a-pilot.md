# The backoff survived a pilot

**Finder.** An independent model that tested the clients found this by reading. In virtual time, one storage error paused a meter for three hours
after a task had excluded it for a day. The meter could miss a round after its charge.

**Cause.** `BackOff` pauses for as long as all earlier pauses of the series, which included the wait for the next task. Only a finished round, an outage or an hour without a failure reset it.

**Fix.** Refusals of a task and other failures are separate series. A reset when the meter accepts a task would not have covered an error while it fetches or saves that task.

**Test.** `TestBackoffExcludesTheWaitForATask`. Without the fix, the pause was 2 h 59 min instead of at most 5 s.

**Cost.** A lasting failure during a pilot causes about a dozen more requests before its pause reaches three hours.
