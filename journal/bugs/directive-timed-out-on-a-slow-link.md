# A directive had to arrive within two seconds

**Found by** an independent tester of the storage, as a lead. On loopback it arrived anyway, probably from the kernel's large send buffer.

**How it showed.** With the real HTTP client on a modeled link of 200 kbit/s, a directive with 500 kB of models never arrived. The shard would never have learned of the round.

**Cause.** As [for the sums](sum-timed-out-on-a-slow-link.md), the request had the timeout of a status poll, and each attempt started from the first byte.

**Fix.** After one timeout, the attempts end only if they stall for 2 s. The first keeps its limit, so that a slow direct link still yields to a fast relay.

**Cost.** Each directive on such a link wastes 2 s of transfer. If the second path is slow too, it is used to the end, although a third may be fast.

**Tests.** `TestDirectiveArrivesOverASlowLink`. `TestRetriesOfADirectiveToASilentReplicaTimeOutEarly` covers the stall.
