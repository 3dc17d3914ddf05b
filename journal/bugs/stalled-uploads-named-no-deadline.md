# Stalled uploads named no deadline and no remedy

**Found by** an independent tester who reviewed [the wait below the minimum](window-ended-the-wait-for-absent-meters.md). No release has this bug.

**How it showed.** 35% of 400 meters withdrew after their check-in. Until the round's timeout, which is an hour by default, `status` said only "meters to upload (260 of at least 280)", as it does in every healthy round.

**Cause.** That wait used to end with the window, so its text had no need for more.

**Fix.** After the window, and 20 s without an upload, the text adds the time left, the two causes, and that `operator abandon` discards the uploads. It does not advise that command, because absent meters may still return.

**Cost.** None.

**Test.** `TestStalledUploadsStateTheirDeadlineAndRemedy` in `internal/server/coordinator` fails without the fix in two of its four cases. The others are controls.
