# A coarse register lost its idle edges

**Finder.** An independent model that tested the fixes of the readings reader. Registers that were logged only while active, with a coarse unit, lost up to 36 hours.

**Cause.** A tenth of repeated readings marked a register as polled, despite its idle steps.

**Fix.** Idle steps decide if they fill over a tenth of its time.

**Test.** `TestCoarseRegisterThatIsLoggedWhileActiveHasIdleEdges` found missing hours without the fix.

**Cost.** An outage of such a register at the end of the file counts as idle, as for one that is logged on change.
