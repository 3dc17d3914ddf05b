# A rebuilt cluster suggested a command that is refused

**Finder.** An independent model that tested the operator's procedures. After a rebuild, `status` asked for `operator task`, which then failed for lack of
`--restore` or `--discard-models`.

**Cause.** That refusal rests on the operator's notes in `published-tasks`. The coordinator, which writes the suggestion, cannot tell a rebuild from a first deployment.

**Fix.** The suggestion covers both cases.

**Test.** `TestObstacleOfAClusterWithoutATaskCoversARebuild`.

**Cost.** A first deployment shows a clause that does not apply to it.
