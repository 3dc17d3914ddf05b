# The privacy bound omitted rounds that both groups had forgotten

**Finder.** The model that fixed [the bound after the coordinator's loss](forgotten-uploads-not-counted.md), while it reproduced a tester's suspicion that a rollback
of three rounds halts training.

**Cause.** After both groups have fallen back, a presented receipt makes the coordinator refuse each rerun up to the receipt's round. It does so during check-in, and a
round counted as spent only from its upload phase on. The first runs had charged the meters.

**Fix.** A round that a presented receipt refuses counts in any phase. The command is recognized by its reason, which avoids a new format. A log that has
such a refusal replays to the higher count.

The halt after three refusals is real, and stays. The models are then outdated, and the coordinator halts for the same reason after a loss of its own. A rollback that no
meter reports still lowers the bound, for [the reason](loss-in-both-groups.md) that it hides receipts. Each meter enforces its own budget.

**Test.** `TestRoundsThatAPresentedReceiptRefusesCountAsSpent`.

**Cost.** None.
