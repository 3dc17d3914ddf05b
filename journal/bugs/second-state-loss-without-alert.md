# A second total loss of the coordinator raised no alert

**Finder.** An independent model that tested the operator's tools. It noticed this by reading the rule `StateLost`.

**Cause.** The count `state_losses_total` is part of the state that is lost, so it is 1 after either loss.

**Fix.** The rule also reads the time of the last loss, which is one new metric.

**Test.** The case "a second total loss of the coordinator is reported" in `alerts_test.yml`.
