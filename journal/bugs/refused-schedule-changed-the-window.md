# A refused `operator schedule` changed the window

**Found by** an independent model that tested the operator's tools, by reading the code.

**How it showed.** With a window and an invalid duration, the command exited 1 and left the new window.

**Cause.** They are two changes, and the window came first.

**Fix.** The command checks the durations against the current schedule before either change.

**Test.** `TestOperatorControlsRounds`.

**Cost.** One status request. A concurrent change of the durations can still split the two.
