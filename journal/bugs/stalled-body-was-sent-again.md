# A stalled ciphertext was sent again from its start

**Found by** a developer, in the histories of a segment of 100 kbit/s on real TCP.

**How it showed.** 8 of 22 charged meters got status 503 after 60 to 75% of their ciphertext, and sent all of it to another replica. The uploads took 432 s in a window of 360.

**Cause.** With a long queue, TCP took over a minute to repair a lost segment, and the replica's read timed out. Status 503 blames the replica, which holds the partial transfer.

**Fix.** That timeout is answered with 429, after which a meter of any release resumes at the same replica. In the next run, 3 of 26 charged meters still missed the seal.
In another, senders were silent for over 50 s while they waited for their retransmission timeout. A meter with a turn now reconnects after 20 s of silence, and after 20 s more for each failure.

**Test.** `TestMeterWithAStalledBodyReturnsToItsReplica`, `TestTurnEndsASilentTransfer`.

**Cost.** A reconnection sends the unacknowledged bytes again.
