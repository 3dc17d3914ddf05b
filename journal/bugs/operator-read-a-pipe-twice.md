# The operator's commands read a pipe twice

**Finder.** An independent model that tested the fixes of the operator's tools. `--trust` with a named FIFO hung beyond `--timeout`.
Reproducing it showed that `operator task` with a keyring also hung on a FIFO in `--certificate`, and failed on a process substitution there.

**Cause.** `checkNoPrivateKey` opened the trust file again, and `PublishKeyring` the certificate file.

**Fix.** Only a regular trust file is checked for a private key, and only such a file is rewritten; any other gets the warning to replace it. `PublishKeyring` checks the certificate that the session has loaded.

**Test.** `TestSessionReadsAFIFOOnceAndKeepsIt`.

**Cost.** None.
