# A shard's sum had to arrive within two seconds

**Finder.** An independent model that tested the core noticed this in the code. With 8 slots of 30,000 parameters, and 1 Mbit/s on each link from
a shard to the coordinator, a round with 300 of 300 receipts stayed in the seal until it was abandoned. With 3,000 parameters, 500 kbit/s sufficed.

**Cause.** The coordinator fetched tickets, rosters and sums with the timeout of a status poll, and every attempt started from the first byte.

**Fix.** These transfers may take 30 s, and time out after 2 s without progress. A silent replica or a link that drops large packets therefore
costs about as much time as before. A bound remains, because the leader takes no other step during a fetch, and only a timeout makes it try another path.

Directives kept their 2 s [at first](directive-timed-out-on-a-slow-link.md). With the same limits on the links from the coordinator to the shard, both rounds were published.

**Test.** `TestSumIsFetchedOverASlowLink` times out after 2 s without the fix. `TestFetchFromASilentReplicaTimesOutEarly` covers the stall, and
`TestKnownIssueSumOnAVerySlowLinkTimesOut` the remaining bound.

**Cost.** If the direct links to a majority are slow and a relay is fast, the leader changes to the relay after up to 30 s instead of 2 s.
