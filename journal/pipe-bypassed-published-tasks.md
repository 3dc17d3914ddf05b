# A pipe in `--trust` bypassed `published-tasks`

**Finder.** An independent model that tested the operator's fixes. A rebuilt cluster accepted an old task file with `--trust <(cat cluster/trust.pem)`, although `--cluster` had its note.

**Cause.** The command looked beside the trust file, in `/dev/fd`.

**Fix.** If the trust file is not a regular file, the notes are in the directory of `--cluster`.

**Test.** `TestPipeInTrustFindsThePublishedTasksOfTheCluster`.

**Cost.** None. Without `--cluster`, or with a regular file named as `/dev/fd/N`, the command still has no notes, which is the known issue `ForgottenTaskFileReusesItsVersions`.
