# Rounds collapsed on narrow server links

**Found by** an independent tester of the system's limits.

**How it showed.** With 300 Mbit/s per server, the reference round had no result after 410 s, and one machine logged 93 elections. With 3,000 meters and 40 Mbit/s, there were 13 elections and 16% of the receipts after 138 s.
With 100 Mbit/s from check-in on, the coordinator asked up to all 100 members to deal.

**Cause.** No window depended on the link. A transfer left its window after a timer, so a slow link admitted more, and resends and deals bypassed the windows. The coordinator took dealers that waited for it for absent ones.

**Fix.** [Windows that follow the link](../link-congestion.md).

**Test.** `TestWindowFillsTheLinkWithoutOverloadingIt`, `TestMonitorLimitsUploadsOnlyForItsOwnCongestion`, `TestEveryTransferWaitsForTheLinkUntilItsLastByte`,
`TestRoundKeyWaitsForTheBacklogOfASaturatedLink`, `TestNoFurtherDealerIsAskedWhileSharesAreQueued`.

**Cost.** That entry has it.
