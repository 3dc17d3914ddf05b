# `status` gives no reason during a slow fetch

**Finder.** An independent model that tested [the longer fetches](new-leader-denied-leading-during-its-first-fetch.md) on links of 150 kbit/s. The row "Waiting for" was absent for 6 s,
and the round after an `operator abandon` waited for 3 to 6 s.

**Cause.** The leader stores its reason only after a step has ended, and does not cancel a fetch when its round ends.

**Fix.** None was attempted.

**Test.** `TestKnownIssueStatusOmitsAPendingFetch` shows the missing reason.
