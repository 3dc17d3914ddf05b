# A new task moved homes between the rounds of one measurement

**Finder.** An independent tester of the demand. After the same policy was published again, up to half of the kinds of home chose another slot, and the rounds were pooled.

**Cause.** Meters selected their slot by the bundle's step, weather and holidays, and the record's digest omitted the centroids.

**Fix.** Version 2 of the record has the step, and meters select by its weather and holidays. Its digest covers the centroids and the number of clustering steps. That adds 24 bytes to the bundle.

**Test.** `TestSlotIsSelectedFromTheInputsOfTheRecord`, `TestRecordFollowsATrainingRoundThatWasOpenAtItsStart`.
