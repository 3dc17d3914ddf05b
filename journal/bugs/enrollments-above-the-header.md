# `authority enroll` skipped meters above the first header

**Found by** an independent model that tested the operator's tools, by reading the code.

**How it showed.** Rows before the header were not enrolled, and the command exited 0.

**Cause.** They counted as title rows.

**Fix.** A row that starts with an integer and has all the columns refuses the file, with its line.

**Test.** `TestReadEnrollmentsNamesTheLineAndCause`.

**Cost.** None.
