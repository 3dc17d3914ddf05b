# A report can overwrite a meter's secret

**Finder.** An independent model that tested [the check for private keys](outputs-replaced-private-keys.md). `evaluate --report STATE/secret` exited 0, and the meter then needed a new ID.
Receipts and the authority's state files can be replaced likewise.

**Cause.** The check recognizes only PEM blocks, and the commands overwrite any other file that the user names.

**Fix.** A list of valuable formats is never complete, so package `outputfile` inverts the check: an output replaces only an empty file or one of its own format.
Certificates, credentials and policies replace not even that, since the old file may be the only copy. Reports are written in place, which keeps pipes and bind mounts working,
and are recognized by their first fields, so that a truncated one can be replaced. The comparison of paths stays for inputs and state files that do not exist yet.

**Tests.** `TestOutputKeepsFilesOfOtherFormats`, `TestForecastReplacesOnlyAForecast` and `TestExportKeepsAModelOfAnotherProducer`.
