# A directive had to arrive within two seconds

**Found by** an independent tester of the storage, as a lead. On loopback it arrived anyway, probably from the kernel's large send buffer.

**How it showed.** With the real HTTP client on a modeled link of 200 kbit/s, a directive with 500 kB of models never arrived. The shard would never have learned of the round.

**Cause.** As [for the sums](sum-timed-out-on-a-slow-link.md), the request had the timeout of a status poll, and each attempt started from the first byte.

**Fix.** Once [every path has failed](directive-stayed-on-a-slow-relay.md), the attempts end only if they stall for 2 s. The earlier ones keep their limit, so that a slow direct link still yields to a fast relay.

**Cost.** Each directive on such a link wastes at least 2 s of transfer.

**Tests.** `TestDirectiveArrivesOverASlowLink`. `TestRetriesOfADirectiveToASilentReplicaTimeOutEarly` covers the stall.
