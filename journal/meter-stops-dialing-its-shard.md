# A meter stops dialing its shard after a long outage

**Finder.** A model that checked whether [meters that lose all known machines](replacement-while-meters-sleep.md) are a limit or a bug.
They are a limit: a meter accepts no connection and dials only listed addresses, so nothing can tell it a new one. The check showed that fewer losses can suffice.

**How it showed.** A meter's `--server` address and the coordinator that it knew were gone, and its shard was down for an hour. Twelve hours after the shard's return, the meter still had the old bundle. A restart fetched the new one.

**Cause.** After ten minutes without an answer, the meter replaces its shard's addresses with those of `--server` and the coordinator. Only their answer leads it back.

**Fix.** None. Adding the shard's addresses to that fallback ends the failure in the test. It was not adopted, because the fallback is also the way out of a false or outdated directory,
and the delay that more silent addresses add there has not been measured.

**Test.** `TestKnownIssueMeterStopsDialingItsShardAfterALongOutage`. In its control, the coordinator returns instead, and the meter recovers.

**Cost.** Such a meter keeps its old models and joins no round until it restarts, or until one of those addresses is forwarded to a running replica.
