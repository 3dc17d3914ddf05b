# A blocked transfer kept a silent committee

**Finder.** An independent model that tested the rounds. A committee that was cut off during the download of its deals was replaced after 315 s
instead of 15 s.

**Cause.** Every open request counted as activity. A blocked write stays open for 5 minutes, and a blocked read for 1 minute.

**Fix.** A request does not count while one read, or one write of up to 32 KiB, has blocked for more than 1 s. Such a committee is replaced after 16
s. A slow member counts again with each part that it transfers. The requests themselves keep their timeouts.

**Test.** `TestBlockedTransfersDoNotKeepTheCommittee`, with `TestSlowTransferKeepsTheCommittee` as its control.
