# A stream forgot the order of its dates

**Found by** an independent tester of the clients.

**How it showed.** With an inferred order, the rows were refused from the 2nd of a month on.

**Cause.** A trim removed the last date that had decided the order.

**Fix.** The worker stores the order before it removes a segment, and reads an ambiguous window with it.

**Test.** `TestStreamKeepsTheDateOrderThatItHasShown`.

**Cost.** One small file in the spool.
