# A rotation of the receipt key stalled a meter with a pending upload

**Finder.** An independent model that tested the fixes of the operator's tools. The meter posted its record without end, and refused the receipt each
time.

**Cause.** Replicas sign a recovered receipt with their new key, and the meter did not fetch the task that names it while it retried.

**Fix.** If its own task does not verify a receipt, the meter fetches the served task, and uses it if it is a later one. That costs one download of
the task for each such receipt.

**Test.** `TestMeterRecoversAReceiptUnderTheNextTasksKey`.
