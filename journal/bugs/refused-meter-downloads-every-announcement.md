# A meter outside the task downloaded the announcement at every wake-up

**Finder.** `TestRefusedMeterBacksOff` failed in CI now and then, with 1,002,283 bytes in a month. An independent tester traced it to the product.

**Cause.** An overloaded server wakes such a meter about 274 times a month. Each time it asked for the announcement, which lists every server, before it
was deferred again. That took 950 KB a month with four shards, and 27 KB more for each further one, so six shards broke the promise of 1 MB. Jitter and goroutine order decided the test's result.

**Fix.** The poll carries a tag of the task and the directory. A server that has the same tag repeats it in its deferral, and the meter omits the extra request.

**Cost.** 29 bytes per poll. The month takes 0.74 MB with four shards and 0.77 MB with eight, and 0.51 MB instead of 0.49 on a server that holds the poll.

**Test.** `TestRefusedMeterBacksOff`, whose case with eight shards fails in every run without the fix.
