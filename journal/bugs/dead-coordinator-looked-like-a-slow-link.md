# `status` blamed a slow link for a dead coordinator

**Finder.** An independent model that tested [the fix for slow histories](slow-history-looked-like-no-leader.md). It killed the coordinator between the two requests. `status` advised a longer timeout, and `--json` printed nothing.

**Cause.** A failure of the second request skipped the questions to the replicas.

**Fix.** That advice stands alone only if a replica still leads. Otherwise `status` lists the replicas and names both causes, because a congested link fails those questions too.

**Test.** `TestLeaderThatFailsDuringTheHistoryIsMissing`.

**Cost.** The answer still takes two minutes in this case.
