# At 6,000 active connections, meters behind NAT were disconnected

**Found by** a review of the load path.

**How it showed.** With 6,000 connections from 20 addresses, 3,000 further ones from an address each made the server close 3,000 of the first, far below `max_connection_count`.

**Cause.** `Pool.add` applied the share of each source address at the active limit too. An address without a connection is below its share as soon as another has four.

**Fix.** Only `max_connection_count` replaces a connection. At the active limit a new one is parked. So that a few addresses cannot keep all others parked, addresses below their share have a reserve of 750 active connections.

**Test.** `TestActiveLimitClosesNoConnectionOfASharedAddress`.

**Cost.** A full reserve takes about 37 MB.
