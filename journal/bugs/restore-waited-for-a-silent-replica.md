# A restore waited minutes for a silent replica

**Found by** a tester of the operator's tools, as a lead, and shown by an independent reviewer.

**How it showed.** The replica that was receiving a backup of 1.3 MB was paused. The command took 170 s, and 63 s if the packets were dropped instead. Without a fault it took 3.4 s.

**Cause.** A tunnel can [hide an upload's progress](upload-cut-off-at-its-share.md), so the client first waited for the body's time at 64 kbit/s.

**Fix.** The replica sends interim responses while it reads a task, and while it commits a backup. The first one ends that wait. The same faults now cost 8 to 10 s in all.
The socket's retransmissions would show dropped packets, but a paused process looks like a slow tunnel there.

**Cost.** An upload that stalls for 5 s starts again, as a download does. A replica that falls silent just before the request still costs the whole wait.

**Test.** `TestRestoreTimesOutEarlyOnlyAtASilentReplica` takes 56 s of simulated time without the fix.
