# `simulate --cluster` reported a false violation beside a real meter

**Finder.** An independent model that tested the clients. With one real meter and some late simulated ones, the run ended with "414 meters hold a
receipt, but the round counts 415".

**Cause.** The simulator counts outside meters as the roster minus its own check-ins. It also counted check-ins that were refused as late, which hid
the real meter.

**Fix.** A check-in counts when a replica accepts it. If the link loses that response for good, a run with `--cluster` takes the meter for an outside
one, and would report one surplus receipt as a warning. Runs on the simulator's own cluster allow no surplus.

**Test.** `TestOnlyAcceptedCheckInCounts`.
