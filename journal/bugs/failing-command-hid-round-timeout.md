# A failing command hid the round's timeout

**Finder.** An independent model that read the planner. A round whose next command the replicated state kept rejecting would have stayed open beyond
`round-timeout`, until its shares expired. No such command is known, so it was shown only on the planner.

**Cause.** The planner checked the timeout only when it had nothing to propose.

**Fix.** After the timeout it proposes only a command that ends the round. A result that is ready is still published.

**Test.** `TestRoundTimesOutWhileItsNextCommandKeepsFailing`.
