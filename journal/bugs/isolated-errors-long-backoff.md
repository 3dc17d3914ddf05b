# Two isolated errors made a meter sleep for the time between them

**Finder.** An independent model that tested the clients. After two failed syncs that were 120 s apart, a meter sent nothing for 108 s and missed a round.

**Cause.** The pause was the time since the first failure of the series, which included the time in which the meter had worked.

**Fix.** The pause is the sum of the series' earlier pauses. A meter that is refused for good backs off as before.

**Test.** `TestBackoffExcludesTheTimeBetweenFailures`.
