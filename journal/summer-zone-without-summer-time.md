# A title's summer zone is ignored in a zone without summer time

**Finder.** An independent model that tested [the fix for such titles](summer-zone-title-ignored.md). `Times in AEST (AEDT in summer)` was read an hour late in summer with `--time-zone Australia/Brisbane`.

**Cause.** Only the name of the standard time is compared.

**Attempt.** The statement was kept unless the home's zone had a summer time. It then counted as one of standard time, which agrees with that zone, so the result was the same.
A fix needs a zone with transition dates for each pair of abbreviations.

**Test.** `TestKnownIssueSummerZoneTitleIsIgnoredWithoutSummerTime`.
