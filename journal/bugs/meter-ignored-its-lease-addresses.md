# A meter whose servers were gone ignored the other addresses of its lease

**Found by** a model that checked whether [meters that lose all known machines](replacement-while-meters-sleep.md) are a limit.

**How it showed.** In a test with the real meter and scripted servers, the meter's shard, the coordinator and its `--server` were gone, and a server ran at another address of its lease. After twelve hours the meter had not found it.
That address can be another shard's, or a replacement's that was published before the replica joined.

**Cause.** The [fallback](meter-stops-dialing-its-shard.md) had only `--server` and the coordinator.

**Fix.** Every second fallback adds the lease's remaining addresses, so the first is as fast as before. A third list in the cycle was rejected, because it would delay the return to the shard. What remains is [a limit](../review-of-limits.md#a-meter-whose-machines-are-all-lost).

**Cost.** A meter tries those addresses only after 30 minutes, and they dilute every second fallback. The TypeScript example does not try them.

**Test.** `TestMeterFindsTheClusterAtAnotherAddressOfItsLease`.
