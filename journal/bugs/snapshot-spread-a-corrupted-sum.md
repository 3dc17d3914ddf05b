# A snapshot could give one replica's corrupted sum a majority

**Found by** a review of what the coordinator's state digest covers, and shown by flipping a bit in a test.

**Symptom.** A shard's replica whose sum was corrupted in memory wrote it into a snapshot. A replacement during the uploads makes the leader take a snapshot and send it to the new
replica. Two of three replicas would then agree on the wrong sum, which the coordinator accepts. Key holders check only its header, so a wrong total would be published.

**Cause.** The majority was the only check of a shard's sum, and it assumes that the replicas compute independently.

**Fix.** A replica parses each batch twice and adds it to two sums. It compares them at each directive and snapshot, and stops if they differ. A checksum after each addition was
rejected on paper, because it would include a fault during that addition.

**Test.** `TestCorruptedSumReachesNoSnapshot` in `internal/server/shard`.

**Cost.** A second sum in memory, of about one ciphertext's size, and a second addition per batch of up to 256 uploads. The memory checks were [measured together](fault-during-apply.md).
