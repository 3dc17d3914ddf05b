# A round without a roster hid the sleeping meters

**Finder.** An independent model that tested the waits for sleeping meters. After a round was abandoned during check-in and the shard restarted, three
rounds opened without any meter, and training halted.

**Cause.** The number of meters that a restarted replica may have forgotten came from the last round, whose roster count was 0.

**Fix.** It comes from the task's last round that had a roster. It costs nothing.

**Test.** `TestRoundWithoutRosterDoesNotHideForgottenMeters`.
