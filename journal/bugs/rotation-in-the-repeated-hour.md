# A rotation in the repeated hour kept one occurrence

**Finder.** An independent tester of the history. Occurrences of 1 and 3 kWh gave 3 instead of 2. A file whose start was trimmed to the second occurrence did the same, days later.

**Cause.** The history stored only the mean, so an occurrence that the file no longer had counted as one without a value. And local timestamps at the start of a file were always read as the first pass.

**Fix.** A series stores both occurrences, and that of its last hour, and joins them with those of a load. A file that starts in the repeated hour with only one pass continues the previous rows. Keeping more of the last rows instead would not have helped a trimmed file.

**Cost.** Format 2 of the history has a further list, of about 40 bytes.

**Test.** `TestRotationKeepsBothOccurrencesOfTheRepeatedHour`, `TestTrimmedFileKeepsBothOccurrencesOfTheRepeatedHour` and `TestCorrectionOfOneOccurrenceChangesTheMean`.
