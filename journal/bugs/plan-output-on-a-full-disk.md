# A failed `plan --output` blocked its repetition

**Finder.** An independent model that tested the operator's tools. On a full disk, it left an empty file, which the next run refused to replace.

**Cause.** It wrote the file in place.

**Fix.** It writes a temporary file and renames it.

**Test.** `TestFailedPlanOutputCanBeRepeated`, which sets the limit on file sizes to 0.
