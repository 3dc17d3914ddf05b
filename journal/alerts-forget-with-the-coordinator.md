# Two alerts depended on what the coordinator forgets

An independent model that tested the operator's tools saw `RoundWaiting` resolve after a rolling restart, which resets the phase's age, and noted that a second
total loss leaves `state_losses_total` at 1. The first rule now also reads the scraped history, and the second the time of the last loss.
`alerts_test.yml` has a case for each.
