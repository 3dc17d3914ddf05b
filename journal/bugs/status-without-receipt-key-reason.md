# `status` gave no reason for replicas with another receipt key

**Found by** an independent model that tested the operator's tools.

**How it showed.** It was a lead from reading the code: such replicas refuse every check-in, and looked healthy. An older copy of the authority that rotates before `recover` issues such files.

**Cause.** The status of a replica did not include its key.

**Fix.** A replica of a shard reports `receipt_key`, and `status` warns of each one whose key is not the task's, with the remedy. It costs nothing.

**Test.** `TestWarningNamesReplicasWithAnotherReceiptKey` failed before the fix.
