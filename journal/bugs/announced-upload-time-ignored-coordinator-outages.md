# The announced upload time ignored outages of the coordinator

**Finder.** An independent model that tested the fixes of the core paused two coordinator replicas during the uploads. The shard then announced
the end of a 60 s window at 81 s. In a round with slow meters, 16 to 18 were charged without a receipt, against 2 before
[the exclusion of outages](announced-upload-time-counted-outages.md).

**Cause.** A replica excluded all time without polls, whereas a new leader counts the phase's age up to half of the window.

**Fix.** `phaseClock` counts a gap in the polls until the age is half of the window. Reverting the earlier fix would have left a twentieth
of the window after a long outage of a shard.

**Test.** `TestAnnouncedUploadTimeCountsACoordinatorOutageLikeANewLeader` gets 278 s instead of 180 s without the fix.
`TestAnnouncedUploadTimeExcludesOutages` now expects 150 s instead of 278 s after its outage.

**Cost.** After a shard's outage, its replicas [announce up to half of the window too little](announced-upload-time-is-inexact-after-an-outage.md).
