# `round done` is not logged exactly once (open)

**Finder.** An independent model that tested the clients.

**How it showed.** When writes failed for 12 s after the uploads, 71 of 335 meters logged no `round done`. Meters that were restarted after their uploads logged it twice. All receipts were right.

**Cause.** The line is written whenever a participation ends without an error, or when an outcome is first listed after its round. Nothing records whether it was written.

**Fix.** None. The receipt files and `meter status` have each round once, and an exact log would need another stored field.

**Test.** `TestKnownIssueFailureAfterTheReceiptOmitsTheLogLine` shows the missing line. No test shows the repeated one.

**Cost.** None.
