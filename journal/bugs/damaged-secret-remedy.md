# The remedy for a damaged secret failed

**Finder.** An independent model that tested the fixes of the meter. The error advised `meter init`, which failed on the same file.

**Cause.** One message served a new directory and a damaged one.

**Fix.** It also names the files to remove first. It costs nothing.

**Test.** `TestDamagedSecretNamesWorkingRemedy`.
