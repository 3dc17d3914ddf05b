# Check-in waited for the meters of a later round

**Found by** one simulation of a sampled task.

**How it showed.** The roster of 16,000 was complete after 30 s, but check-in lasted its whole window with 14,000 to 18,000 pending.

**Cause.** An overloaded replica put the meters that waited for a later round into the queue of the open check-in. They counted as pending, and their return times lengthened every further
deferral. The meters of the next draw wake up to a minute early, and are as many as a roster. This cause was found by reading; the run was not repeated.

**Fix.** Those meters have a queue of their own, which counts from the next round on.

**Test.** `TestMetersDeferredForALaterRoundDelayOnlyItsCheckIn`.

**Cost.** None.
