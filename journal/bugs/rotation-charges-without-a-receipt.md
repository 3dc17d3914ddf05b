# A rotation during the uploads charges a meter without a receipt

**Finder.** The model that wrote [the fix for rotations during a round](receipt-key-rotation-during-a-round.md), which named it as a limit. A test has reproduced it.

**How it showed.** Training was not paused, and every replica of a shard restarted with the new receipt key after one meter had encrypted. All three served, and refused its record. Its outcome was `not_received`, with one round charged.

**Cause.** A meter is charged when it encrypts, and a server's file has only one receipt key, so no replica can sign for the open round's task.

**Fix.** None. A replica would have to keep the old key until the next task, which changes the format of its file and keeps a possibly stolen key in use.

**Test.** `TestKnownIssueRotationDuringUploadsChargesWithoutAReceipt`.

**Cost.** One round of such a meter's budget. No receipted update is lost, and no budget is exceeded.
