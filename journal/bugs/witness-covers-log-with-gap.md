# The witness covered a log with a gap

**Found by** an independent model that tested the storage, on the real programs.

**Symptom.** A replica lost its disk and caught up on an empty one. While a second replica was down, it acknowledged an
`operator schedule` command. The leader was killed, and a copy of the lost disk was unpacked over the replica's directory. The replica
started with `"entries":0,"witnessed":true` and formed a majority with the second one, so the confirmed command was lost.

**Cause.** Segment numbers restart at 1 on an empty disk, so the old segments sorted after the current ones. The replay found the
witnessed batch, then reached a gap in the batch sequence, discarded the entries and took the old hard state. It still
reported that it had seen the witnessed batch.

**Fix.** A gap clears that flag. The replica then knows that it has lost state, and runs the rejoin rule.

**Test.** `TestWitnessDoesNotCoverOlderSegmentsAfterItsBatch` in `internal/replica/wal`.

**Cost.** None: no crash leaves a gap after the witnessed batch.

**Rejected.** The finder also suggested treating every falling sequence number as lost state. The old segments stay on the disk until the next
compaction, so a replica that had long recovered would report a loss after each reboot.
