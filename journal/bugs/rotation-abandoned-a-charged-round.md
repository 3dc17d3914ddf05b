# A partial rotation of the receipt key ended a round after the charge

**Finder.** An independent model that tested the fixes of the operator's tools. Two of three shard replicas had a new key, and the third restarted between the meters' encryption and the first receipt.
The round was abandoned with all 320 meters charged. Before [the fix for rotations](receipt-key-rotation-during-a-round.md), it was published.

**Cause.** The rule took the absence of receipts for the absence of charges, and ignored a replica after one failed poll.

**Fix.** During the uploads, the round is abandoned only if every replica answers with another key.

**Test.** `TestUploadsOutlastAnOutageOfTheLastReplicaWithTheReceiptKey`.

**Cost.** If that replica never returns, the round fails only after its upload window.
