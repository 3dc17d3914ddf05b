# A link to a file beside the replicas broke `--cluster`

**Finder.** An independent model that tested the fixes of the operator's tools. Every command failed with "not a directory".

**Cause.** Only regular files were skipped, without following links.

**Fix.** The link's target decides.

**Test.** `TestLoadLayoutIgnoresFilesBesideTheReplicas`.

**Cost.** None.
