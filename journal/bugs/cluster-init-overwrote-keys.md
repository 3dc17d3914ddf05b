# `cluster init` overwrote keys in a directory without a trust file

**Found by** an independent model that tested the operator's tools, by reading the code.

**How it showed.** The command replaced `operator.pem` and every `server.pem`.

**Cause.** It looked only for `trust.pem`.

**Fix.** Any certificate or configuration refuses the directory.

**Test.** `TestClusterInitKeepsTheKeysOfADirectoryWithoutATrustFile`.

**Cost.** None.
