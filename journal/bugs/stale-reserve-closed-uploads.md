# A stale reserve closed flowing uploads at their minimum

**Finder.** An independent model that tested [the reserve for the decryption](outage-delay-outlasted-shares.md). With a round timeout of 200 s, a shard returned briefly at 151 s, and again at 177 s.
The uploads closed at 211 of 300 receipts with 19 s left, and the round was refused. Without the reserve it was published.

**Cause.** The reserve was computed once in each phase, so a second outage used up the uploads' half of the time.

**Fix.** An unavailable shard or a gap in the leader's observations resets the reserve.

**Test.** `TestOutageResetsTheDecryptionTime` and `TestObservationGapResetsTheDecryptionTime`.

**Cost.** [Repeated faults shorten the reserve](late-faults-shorten-the-reserve.md).
