# A pipe in `--trust` bypassed `published-tasks`

**Finder.** An independent model that tested the operator's fixes. A rebuilt cluster accepted an old task file with `--trust <(cat cluster/trust.pem)`, although `--cluster` had its note.

**Cause.** The command looked beside the trust file, in `/dev/fd`.

**Fix.** If the trust file is not a regular file, the notes are in the directory of `--cluster`. Another independent model found that a FIFO then ignored the notes beside it,
so the command now checks both directories, whatever the trust file is.

**Test.** `TestPipeInTrustFindsThePublishedTasksOfTheCluster` and `TestTrustInAnotherDirectoryFindsThePublishedTasksOfBoth`.

**Cost.** Both directories of notes must be readable if they exist. With `/dev/fd/N` and no `--cluster`, or with a regular file named as `/dev/fd/N`, the command writes no note, which is the known issue `ForgottenTaskFileReusesItsVersions`.
