# Verified uploads were sent again after a long election

**Found by** an independent tester of the system's limits, as one cause of [the collapse on narrow links](narrow-links-collapsed.md).

**How it showed.** The servers verified 3.6 uploads per meter. Each time that a replica stopped serving, all meters of its pending batches sent their 160 KB again, to another replica.

**Cause.** A proposal waits only 3 s for a leader. The replica then answered 503 and dropped the batch.

**Fix.** It still answers 503, because it may be the only replica without a leader, and its meters must not wait for it. It keeps up to 32 such batches, and proposes each again every 50 ms
until it is committed, or until the state has one of its uploads or is sealed. A meter begins each retry with its record, so it then gets its receipt from any replica.
Holding the meters instead would delay every failover from a partitioned replica.

**Cost.** A batch takes the memory of one ciphertext and its records. A meter that another replica admits before the batch commits still sends its upload again, and the batch's other meters do so too if that upload commits first.

**Tests.** `TestVerifiedUploadsSurviveALongElection` and `TestRetainedBatchIsDroppedOnceOneOfItsUploadsIsCommitted`.
