# A failed `authority init` could not be repeated

An independent model that tested the operator's tools ran `authority init` under a limit on the size of files. The state files stayed behind without a key, so `init` refused the directory, and `show` advised `init`.

`Create` now [continues after the files that it has written](interrupted-authority-init.md). `TestCreateCanBeRepeatedAfterWriteFailure` fails without that, and the fix costs nothing.
