# A plan with one slot advised fewer slots

**Finder.** An independent model that operated a deployment from the manual. The warning appeared for the documented pilot.

**Cause.** The warning about small groups had one fixed remedy.

**Fix.** It names the slot count only if there are several. It costs nothing.

**Test.** `TestPlanWithOneSlotDoesNotAdviseFewer`.
