# Two links to one absent file passed as different reports

**Finder.** An independent model that tested the last fixes. With `r.json` and `r.html` linked to one absent file, `evaluate` overwrote its JSON report with the HTML.

**Cause.** `checkDistinctFile` followed the links of one path at a time.

**Fix.** It compares the ends of both chains of links.

**Test.** The case with `sibling` in `TestOutputThatNamesAnInputIsRefused`.

**Cost.** None.
