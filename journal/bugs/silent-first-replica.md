# A silent replica used up an operator's timeout

**Finder.** An independent model that tested the operator's tools paused coordinator 1, and `operator pause --timeout 5s` failed. After the first fix, another
showed the same for `operator backup` and `operator task`.

**Cause.** One attempt may take 5 s, or longer with a body. The first fix gave a share of the remaining time only to two routes, and only to callers that asked for it.

**Fix.** In every request to a group, a replica may be silent for at most its share of the remaining time, and for at least 1 s. A [transfer that progresses](upload-cut-off-at-its-share.md) is not
limited. The request for the status, which goes to all replicas at once, waits that long for the others once a majority has failed.

**Rejected.** Asking the next replica without canceling the attempt would send a backup several times over one slow link.

**Cost.** A commit that needs more than a third of `--timeout` is repeated at another replica, and may need a longer timeout.

**Tests.** `TestSilentFirstReplicaDoesNotUseUpTheDeadline`, `TestEveryRequestLeavesTimeForTheOtherReplicas` and `TestFetchLeavesTimeToAskAgain`.
