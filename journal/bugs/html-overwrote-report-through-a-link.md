# The HTML report overwrote the JSON through a dangling link

**Finder.** An independent model that tested the checks of output paths. If `--html` was a link to the future `--report`, that file ended up with HTML.

**Cause.** Dangling links were followed in only one of the two paths.

**Fix.** They are followed in both.

**Test.** `TestOutputThatNamesAnInputIsRefused`.

**Cost.** None.
