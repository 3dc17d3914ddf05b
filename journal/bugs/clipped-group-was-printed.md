# A clipped group was printed as measured

**Finder.** An independent tester of the demand's fixes. Homes of 6.4 kW got 61% of their load, without a warning.

**Cause.** Nothing compared a released mean with the clip norm.

**Fix.** Such a group is [omitted](../profiles-that-are-refused.md#clipped-groups) until a later round corrects it.

**Test.** `TestClippedGroupIsOmittedUntilARoundCorrectsIt`.
