# The link's probes missed some congestion, and obeyed foreign congestion

**Found by** the author and an independent tester of the windows, and by a run on three servers of 1,000 Mbit/s.

**How it showed.** Behind a policer or a queue of 3 ms, 3,000 meters had no result in 100 s, where their bytes need 35. Beside a bulk flow they had none either. With a bottleneck that only the meters pass, 9,000 meters sent each upload
twice on average. After a kill, one of two survivors idled for 8 s. At 100 Mbit/s, the first deals caused an election.

**Cause.** A loss counted only behind a queue, a congested probe was always taken for the transfers' fault, and nothing watched the meters' path. A deal's receive window could grow to megabytes.

**Fix.** Any lost probe counts, as does a loss in most uploads' first packets. [A floor](../goodput-floor.md) keeps the admissions at 60% of the highest goodput, and searches for more. The public listener's windows are fixed.

**Cost.** A deal needs one round trip per 400 KB, which is 2 s at 100 ms. Loss on all paths between the replicas now slows the admissions, to about two thirds of the link. Each upload takes one more system call.

**Tests.** The policer in `TestMonitorLimitsUploadsOnlyForItsOwnCongestion`, `TestWindowFindsTheCapacityBehindAForeignQueue`, `TestWindowKeepsItsRateWhenAForeignQueueAppears`,
`TestFloorFollowsALinkThatLosesCapacity` and `TestLossOfMostFirstFlightsLimitsTheUploads`. `.ci/narrow-links` fails with 39375743 after 4,695 verifications for 3,000 meters. No test covers the fixed windows.
