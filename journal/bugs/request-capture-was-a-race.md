# The capture of a learner's request was a race

**Finder.** An independent tester of the readers. `check-learner --learner 'tee request.json'` left an incomplete file in 19 of 100 runs.

**Cause.** `tee` writes its standard output first, and was killed for that invalid response.

**Fix.** After an invalid response, `check-learner` discards the rest and waits for the exit. A learner that does not exit makes it wait for `--training-time`.

**Test.** `TestInvalidResponseCanLeaveTimeToWriteAFile`.
