# The checker passed a run that had lost its receipts

**Finder.** A model that tested the checker with a seeded bug, in which shards never sync. The run lost all 76 receipts, and `check` passed.

**Cause.** The round was refused for the loss, and `completion` excused every refused round with fewer receipts than the minimum.

**Fix.** A loss of committed state is a violation in a run in which no disk was replaced. It costs nothing.

**Test.** The case "although no disk was replaced" of `TestEachViolationIsReported`.
