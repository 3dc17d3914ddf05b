# An empty export cell counted as zero among written zeros

**Finder.** An independent model that tested the clients. Three days of empty export cells were read as hours of import alone, without a warning.

**Cause.** Only import channels and NEM12 export were searched for gaps.

**Fix.** So is an export channel that has zeros and values for over three quarters of the day. A gap at the end of the file first had no limit, which [was a regression](ended-column-voided-later-hours.md).

**Test.** `TestEmptyExportAmongZerosIsMissing` found values in all four gaps without the fix.

**Cost.** The column of a removed circuit or solar system needs zeros for its first 7 days, as the warning says.
