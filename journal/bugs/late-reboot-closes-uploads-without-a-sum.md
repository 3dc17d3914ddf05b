# The reserve closes the uploads of a shard that withholds its sum

**Finder.** An independent model that tested [the reserve for the decryption](outage-delay-outlasted-shares.md). A shard lost power during the uploads, and returned 25 s before the round timeout.
The uploads closed at 294 of 300 receipts, and the round was abandoned. Without the reserve, all 300 meters returned and it was published.

**Cause.** A rebooted shard withholds the sum of an incomplete roster for 60 to 150 s, and the closing rule does not know that.

**Fix.** None. A replica's status does not report that wait, so a fix changes the protocol. The reserve stays: without it, one dropout after any late outage can make the round time out.

**Test.** `TestKnownIssueLateRebootClosesUploadsWithoutASum`.

**Cost.** A round is abandoned after the charge that would otherwise have been published if no meter had dropped out.
