# `operator task` erased the root key

**Found by** an independent model that tested the operator's tools.

**Symptom.** With `--trust authority.pem` and a task with a newer keyring, the command exited 0 and the file had lost its private key.

**Cause.** The trust parser skips unknown blocks, and the command rewrites the file from what it parsed.

**Fix.** The operator's connection refuses a trust file with a private key. A refusal in the parser was rejected: the authority parses its own file with it, and servers and meters, which never rewrite theirs, could stop at an upgrade.

**Tests.** `TestConnectRefusesATrustFileWithAPrivateKey`.

**Cost.** A script that passes `authority.pem` must pass `trust.pem`.
