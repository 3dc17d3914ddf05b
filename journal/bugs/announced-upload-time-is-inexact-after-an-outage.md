# The announced upload time is inexact after an outage

**Finder.** An independent model that tested the fixes of the core paused one replica of a shard, which then announced the end of a 60 s window
at 83 s. That error now arises only in the second half of the window. A slow meter that starts late there can be charged without a receipt.
Conversely, an outage of the whole shard in the first half counts as used time, so a slow meter can skip a round for which it had time.

**Cause.** A replica sees only a gap in the polls. The coordinator counts that time if the shard had a majority, and otherwise does not.

**Fix.** None. An exact value needs the coordinator's own count, which would change the wire protocol.

**Test.** `TestKnownIssueAnnouncedUploadTimeIsInexactAfterAnOutage` shows both directions.
