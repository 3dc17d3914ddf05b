# Rows from before an erasure decided the channels

**Found by** an independent tester of the clients.

**How it showed.** The next occupant had 0 of 48 hours, because the history required a channel of the earlier one.

**Cause.** The erasure was applied to the hours after the reader had seen all rows.

**Fix.** The reader drops the earlier rows before it classifies any channel.

**Test.** `TestChannelsFromBeforeAnErasureAreForgotten`.

**Cost.** The first rows after an erasure may be too few to show their interval, as in a new file.
