# The remedy of `operator task` named another task file

**Found by** an independent model that tested the fixes of the operator's tools.

**How it showed.** A rebuilt cluster refused `operator task new.bin` for lack of `--restore`. The suggested command had `authority/task.bin`, which was an older task.

**Cause.** Every suggested `operator task` got the authority's default output file.

**Fix.** An error of `operator task` names the command's own argument, unless it also suggests an `authority` command, which writes the default file. It costs nothing.

**Test.** `TestRemedyNamesTheGivenTaskFileUnlessItSignsAnother` fails without the fix.
