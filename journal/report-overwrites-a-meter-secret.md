# A report can overwrite a meter's secret

**Finder.** An independent model that tested [the check for private keys](outputs-replaced-private-keys.md). `evaluate --report STATE/secret` exited 0, and the meter then needed a new ID.
Receipts and the authority's state files can be replaced likewise.

**Cause.** The check recognizes only PEM blocks, and the commands overwrite any other file that the user names.

**Fix.** None was attempted.

**Test.** `TestKnownIssueReportOverwritesAMeterSecret`.
