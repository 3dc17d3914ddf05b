# One silent replica used up the default timeout of a restore

**Finder.** An independent model that tested the operator's tools. It computed that an attempt with a 390 KB backup may take 54 s, and the default timeout was 30 s.

**Cause.** An attempt allows for a slow upload, whose progress the socket's buffers hide.

**Fix.** With `--restore`, the default is 10 minutes. A command that cannot succeed therefore takes that long to fail.

**Test.** `TestRestoreExtendsOnlyTheDefaultTimeout`.
