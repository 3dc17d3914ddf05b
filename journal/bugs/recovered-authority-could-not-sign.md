# A recovered authority could never sign again

**Found by** an independent model that tested the operator's tools.

**How it showed.** A copy from before the upgrade and before a rotation was recovered. `authority task` then asked for `rotate-receipt-key`, which asked for `authority task`.

**Cause.** A task needs a receipt key that is not retired, and a rotation needed a task of the current format.

**Fix.** A directory whose own key is retired may rotate it under any task, and the command says to sign a new one.

**Test.** `TestRecoveryOfAMissedRotationAfterTheUpgradeCanSignAgain`.

**Cost.** None.
