# Suggested commands missed a test cluster's authority

**Finder.** An independent model that tested the dashboard. After `blindcohort cluster`, the suggested commands failed with "no such file", and the
next hint created a second authority.

**Cause.** The commands assumed the directory `authority`, which that layout has inside the cluster's directory.

**Fix.** `status` and the dashboard name that directory where it exists. It costs one `stat` per message.

The first fix left out the errors of `operator` commands, and its test ran no command against a cluster. One that does showed that four commands lacked a required
argument. Those errors now get the same flags and paths as `status`, and a placeholder for each argument.

**Tests.** `TestSuggestedCommandsFindTheAuthorityInBothLayouts`, and `TestEverySuggestedCommandRunsInBothLayouts`. The second collects the `authority`, `operator`, `server` and `status`
commands that the source quotes, and runs all but `authority init` against a cluster of each layout. The offline commands' own messages were [completed later](offline-hints-without-arguments.md).
