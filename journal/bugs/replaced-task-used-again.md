# A meter joined rounds of a task that a pilot had replaced

**Finder.** An independent tester of the privacy promises. Meters outside a pilot were charged under their earlier task when servers returned with old
disks. One of them had been revoked by the pilot's task.

**Cause.** Both clients skipped the comparison with the newest stored task if the announced one was the task that they had accepted.

**Fix.** That shortcut applies only if the accepted task is the newest. Step 2 of the wire specification says so.

**Cost.** Such a meter downloads the old task once, and then waits for the next one.

**Tests.** `TestAcceptedTaskIsRefusedAfterAPilotOfOtherMeters`, and `recovery.test.ts` of the TypeScript client.
