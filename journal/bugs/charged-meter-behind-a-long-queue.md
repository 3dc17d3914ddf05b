# A charged meter could not connect behind a long queue

**Found by** a developer who reran an independent tester's segment of real TCP links with one channel of 100 kbit/s.

**How it showed.** Meters without a turn abandoned connection after connection, and 5 of 12 charged ones got no receipt.

**Cause.** [Sealing on the roster](../sealing-on-the-roster.md) limited a charged meter's connection attempts to 2.5 s, and every fourth to 10 s. The bytes of its own abandoned
transfer delayed each answer for longer. Had it connected, its limit of 10 s without an acknowledgment would have ended the first request.

**Fix.** One attempt per replica keeps running for 32 s while the next ones start, and the first answer wins. The timeouts of such a late connection grow by twice its round trip. The kernel's measurement is used,
because the attempt's age includes any outage. The longer fourth attempt is gone.

That alone still lost 3 of 12 on real TCP, because the queue held two minutes rather than the 12 s of the first test. The ciphertext therefore has a [send window](../deadline-of-turns.md#a-small-send-window), with which no queue forms and none was lost.

**Rejected.** Longer timeouts break the 20 s on which the seal relies. Resetting the abandoned connection would empty the meter's send buffer, but not the network's queue, and a replica takes a closed connection for a dropout sooner.

**Cost.** During an outage, a charged meter has up to one more socket per replica, whose SYNs the kernel repeats. A round trip above 30 s still fails, at the server's timeout for the handshake.

**Tests.** `TestChargedSessionConnectsBehindALongQueue`, which fails without the fix, `TestUnusedConnectionOfAKeptAttemptIsClosed`, `TestSendWindowLimitsTheUnacknowledgedBytes` and `TestByteTimeSetsTheWindowAndTheTimeout`.
