# Stolen meters can hold the uploads open by sending slowly

**This bug is open.** A model found it while it fixed the [repeated transfers](repeated-malformed-transfers.md).

**Cause.** Uploads stay open while more than 1.5% of the roster is transmitting. The default plan for 300,000 meters tolerates 154 stolen keys, which is 1% of its smallest roster and 0.4% of 40,000. They
cannot do it alone, but they can together with 0.5% to 1.1% of honest meters on weak uplinks, or under a larger `stolen_key_bound`. It is therefore within the tolerated number.

**Effect.** The uploads last for the whole `upload-window`, five minutes by default. The round is then published as usual.

**Why no closing rule fixes it.** This is an argument; nothing was built. Take a round in which every meter is honest, and a fraction f of the roster has uplinks that need almost the whole window.
Now replace some of those meters by stolen ones that run the unchanged program behind a traffic shaper. The servers receive valid messages of the same sizes at the same times in both rounds, and the same holds for
all earlier rounds. Any rule therefore closes both at the same time. If that is before the window ends, it cuts off the fraction f of honest, charged meters in the first round.

A round must give receipts to 98% of the eligible meters, so no rule may close early for an f above 2%. A limit between 1.5% and 2% would only move the trigger. It would also use up the margin for the meters that are lost
in other ways, and the lowest fraction in the [fault runs](../promise-check-with-batch-sums.md) was already 0.982.

| Option | Why not |
|---|---|
| Add `stolen_key_bound` to the 1.5% | Without an attack, up to 2.5% of the roster would be cut off after the charge |
| Ignore transfers that cannot finish within the window | Stolen meters then send at the rate that just finishes |
| Ignore meters that were slow in earlier rounds | An honest weak uplink is slow in every round too, and those meters would never be counted |
| Require a minimum rate, and have slower meters stay out | That is a shorter `upload-window`, which the operator can already set. It excludes the honest slow meters |

**Test.** `TestKnownIssueSlowStolenMetersHoldUploadsOpen`.
