# `status` exited 0 although its output was lost

**Finder.** An independent model that tested the operator's tools. On a full disk, `status > file` exited 0.

**Cause.** The errors of its writes were discarded.

**Fix.** It writes through a buffer, which keeps the first error, and returns that error.

**Test.** `TestStatusReturnsAWriteError`.
