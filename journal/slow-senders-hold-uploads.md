# Stolen meters can hold the uploads open by sending slowly

**This bug is open.** A model found it while it fixed the [repeated transfers](repeated-malformed-transfers.md).

**Cause.** Uploads stay open while more than 1.5% of the roster is transmitting. The default plan for 300,000 meters tolerates 154 stolen keys, which is 1% of its smallest roster and 0.4% of 40,000. They
cannot do it alone, but they can together with 0.5% to 1.1% of honest meters on weak uplinks, or under a larger `stolen_key_bound`. It is therefore within the tolerated number.

**Effect.** The uploads last for the whole `upload-window`, five minutes by default. The round is then published as usual.

**Options.** None was built. A replica sees the same bytes at the same times from a meter with a weak uplink, so any rule treats both alike.

| Option | Why not |
|---|---|
| Add `stolen_key_bound` to the 1.5% | Without an attack, up to 2.5% of the roster would be cut off after the charge, and 98% must get a receipt |
| Ignore transfers that cannot finish within the window | Stolen meters then send at the rate that just finishes |

**Test.** `TestKnownIssueSlowStolenMetersHoldUploadsOpen`.
