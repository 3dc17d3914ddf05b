# Check-in waited for the meters of a later round

**Found by** one simulation of a sampled task.

**How it showed.** The roster of 16,000 was complete after 30 s, but check-in lasted its whole window with 14,000 to 18,000 pending.

**Cause.** An overloaded replica put the meters that waited for a later round into the queue of the open check-in. They counted as pending, and their return times lengthened every further
deferral. The meters of the next draw wake up to a minute early, and are as many as a roster.

**At small size.** 1,800 meters had a sample of 480 every 10 s, `max_connection_count` was 160, and check-in had a minimum of 12 s. On 39375743 the roster was complete after 8 s, and check-in
lasted its whole window of 50 s with up to 899 pending. With the fix it lasted 13 s. Each figure is from one run, and the large run was not repeated.

**Fix.** Those meters have a queue of their own, which counts from the next round on.

**Test.** `TestMetersDeferredForALaterRoundDelayOnlyItsCheckIn`.

**Cost.** None.
