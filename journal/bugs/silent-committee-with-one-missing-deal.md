# A silent committee with 19 deals was kept for an hour

**Finder.** An independent model that tested the core under faults. A committee that fell silent with 19 of its 20 deals stored was still kept after
1,100 s. Only the round's timeout would have ended it.

**Cause.** A replacement waits until every member has been asked to deal. With one deal missing, the planner asked five more at a time and doubled its
timeout each time, which takes 16 steps.

**Fix.** After 15 s without any request, it asks all remaining members at once, so the replacement follows after 30 s. A cap on the doubling was not
chosen: on slow links it would ask more dealers while shares are in transit.

**Test.** `TestSilentCommitteeWithOneMissingDealIsReplaced`.
