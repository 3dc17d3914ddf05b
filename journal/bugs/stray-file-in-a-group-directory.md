# A stray file made `--cluster` fail

**Found by** an independent model that tested the operator's tools.

**How it showed.** With a `README` in `cluster/shard-0/`, every command refused the directory.

**Cause.** `LoadLayout` took each entry for a replica.

**Fix.** It skips regular files. A directory without `server.toml` is still an error that names it. It costs nothing.

**Test.** `TestLoadLayoutIgnoresFilesBesideTheReplicas` failed before the fix.
