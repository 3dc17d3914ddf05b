# Rotating the receipt key during a round charged every home and stalled the round

**Found by** an independent model that tested the operator's tools.

**How it showed.** The operator followed the output of `rotate-receipt-key` after the roster had closed. All 300 meters uploaded and were charged, could not verify their receipts, and did not attest. The task that would
have validated the receipts was queued behind that round.

**Cause.** A shard compared its receipt key with the task's only at the check-in, and the output did not say to pause.

**Fix.**

- A replica with another key also refuses the round key, and the record of an upload that it does not have. The check at the record alone would come too late, since a meter is charged when it encrypts.
- If no serving replica of a shard has the key, the coordinator opens no round and says why. It abandons an open round that has no upload yet, which does not count toward the halt. A round with uploads closes
  as usual, because abandoning it would waste their charges.
- The command says to pause first.

A meter that has encrypted just before the last replica with the old key stops is still charged without a receipt, as in any outage of its shard. If its upload was already stored, it gets a receipt
under the new key, and verifies that once the next task is published.

**Tests.** `TestReplicaWhoseReceiptKeyChangesDuringARoundRefusesKeyAndUploads`, `TestRoundIsAbandonedIfAShardLacksTheReceiptKeyBeforeAnyUpload`, `TestNoRoundOpensWhileAShardLacksTheReceiptKey` and
`TestRotationSaysToPauseBeforeTheRestarts` fail without the fix. On the real programs, the first case now ends with an abandoned round and no charge, and the next round is published.

**Cost.** A replica's status has the optional field `receipt_key`. A request for the round key reads the shard's state once.
