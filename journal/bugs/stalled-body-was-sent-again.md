# A stalled ciphertext was sent again from its start

**Found by** a developer, in the histories of a segment of 100 kbit/s on real TCP.

**How it showed.** 8 of 22 charged meters got status 503 after 60 to 75% of their ciphertext, and sent all of it to another replica. The uploads took 432 s in a window of 360.

**Cause.** With a long queue, TCP took over a minute to repair a lost segment, and the replica's read timed out. Status 503 blames the replica, which holds the partial transfer.

**Fix.** That timeout is answered with 429, after which a meter of any release resumes at the same replica.

**Test.** `TestMeterWithAStalledBodyReturnsToItsReplica`.

**Cost.** None.
