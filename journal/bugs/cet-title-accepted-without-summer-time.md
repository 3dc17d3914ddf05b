# A CET title was accepted in a zone without summer time

**Finder.** An independent model that tested the fixes of the readings reader. `Times in CET (CEST in summer)` was accepted with `Africa/Algiers`, which shifts the summer by an hour.

**Cause.** The pattern of summer zones lacked CEST.

**Fix.** The title names `Europe/Berlin`, unless `--time-zone` has both times.

**Test.** `TestSummerZoneTitleAdvisesAZoneWithSummerTime` got no error without the fix.

**Cost.** None.
