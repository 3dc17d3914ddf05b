# An empty export cell counted as zero among written zeros

**Finder.** An independent model that tested the clients. Three days of empty export cells were read as hours of import alone, without a warning.

**Cause.** Only import channels and NEM12 export were searched for gaps.

**Fix.** So is an export channel that has zeros and values for over three quarters of the day. A column with zeros that ends in empty cells has a gap even after 7 days.

**Test.** `TestEmptyExportAmongZerosIsMissing` found values in all four gaps without the fix.

**Cost.** The column of a removed circuit or solar system needs zeros, as the warning says.
