# The loss tests slept through the wait for receipts

**Finder.** An independent model that reviewed the changed tests.

**Cause.** To overlap their waits, the tables of lost majorities slept for the presentation window before their last round, and then renewed their timeout. That round therefore
never met a shard that withholds its roster.

**Fix.** The round opens at once, under the case's original timeout. The next case starts when `status` shows that the round waits for presented receipts.

**Test.** `TestLostMajority` and `TestPublishedRoundHasEveryReceipt`.

**Cost.** The end of that round can overlap another case's fault.
