# The remedy for a halt lifted the limit on rounds

**Found by** an independent model that tested the operator's tools.

**How it showed.** After a halt, `status` printed `operator resume`, and so did `rotate-receipt-key` and `operator measure`. Running it allowed rounds until the task was complete.

**Cause.** The texts lacked `--rounds`.

**Fix.** All print `--rounds 1`. After a halted measurement, that still allows one round of incomplete training, which the message says.

**Test.** `TestOperatorControlsRounds`.

**Cost.** None.
