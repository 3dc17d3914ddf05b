# Halted training was said to open rounds

**Finder.** An independent model that tested the dashboard. The page said "halted" beside "rounds open until the task is complete".

**Cause.** The sentence looked only at the allowance.

**Fix.** A halt comes first. It costs nothing.

**Test.** `TestHaltedTrainingOpensNoRound`.
