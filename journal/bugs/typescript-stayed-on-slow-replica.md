# The TypeScript client stayed on a slow replica

**Finder.** The model that fixed [the same bug in the Go meter](meter-stayed-on-slow-replica.md), by reading the code.

**Cause.** Status 102 counted as activity and status 429 kept the replica, both without a limit. A charged upload could wait in one replica's queue until the phase closed.

**Fix.** The client follows the Go meter's rule. It moves on after 30 s of interim responses or deferrals, and doubles that time with each move. Held polls are exempt.

Behind a proxy that sent status 102 for 60 s, the real client had its bundle after 34 s instead of 61 s (one run each).

**Cost.** A move costs a handshake and the position in the queue, and at worst one proof and one transfer.

**Test.** `slow-replica.test.ts`.
