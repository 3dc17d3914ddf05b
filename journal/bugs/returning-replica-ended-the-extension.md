# A returning replica ended the extension for restarted transfers

**Found by** a tester who reviewed [that extension](restarted-transfers-missed-the-window.md). No release has it.

**How it showed.** Of 400 meters, 40 shared a slow link, and the window had 60 s. A shard's follower was cut off from second 45 to 75. The uploads were sealed a second after its return,
while 24 charged meters were pending. If its process restarted instead, they stayed open.

**Cause.** The time of a serving replica's last failure came from its uptime, which a partition does not reset.

**Fix.** The leader keeps the start of a failure that has lasted 6 s, after which the replica's meters have failed over. A shorter one is forgotten, so a late status poll extends nothing.

In a run with 280 kbit/s, the uploads now take 111 s instead of 81, and have 387 receipts instead of 367.

**Cost.** Like a replica that keeps restarting, one whose link keeps failing lets slow meters above 1.5% hold the uploads for up to three quarters of `round-timeout`.

**What remained.** A new leader of the coordinator did not know such a failure. It [now assumes one](window-ended-the-wait-for-absent-meters.md).

**Test.** `TestFailureOfAReplicaCountsAfterItReturns` in `internal/server/coordinator` fails without the fix in two of its three cases. The third is a control.
