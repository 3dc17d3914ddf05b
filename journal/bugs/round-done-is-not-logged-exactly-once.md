# `round done` was not logged exactly once

**Finder.** An independent model that tested the clients.

**How it showed.** When writes failed for 12 s after the uploads, 71 of 335 meters logged no `round done`. Meters that were restarted after their uploads logged it twice. All receipts were right.

**Cause.** The line is written whenever a participation ends without an error, or when an outcome is first listed after its round. Nothing records whether it was written.

**Fix.** The line is written when the receipt file is created, or when a charge without a receipt is first listed.

**Test.** `TestReceiptIsLoggedOnceWithItsStep`.

**Cost.** The roles are not known at that time, so they have their own line, `service ended`.
