# `check` reported violations for a rightly refused round

**Finder.** An independent model that checked the promises. After two of a shard's three disks were emptied, the round was refused as documented, and
`check` reported violations.

**Cause.** The checker did not know that a lost majority requires the refusal, and makes the meters' receipts differ from the shard's uploads.

**Fix.** It derives the loss from the recorded faults, which must overlap and cover a majority of one group. It then accepts the refusal and later
answers of 404, and names the rounds for which it has no evidence. The coordinator's word alone would have excused a false loss, so it counts only for
an external cluster, whose faults are not recorded. It costs nothing.

**Test.** `TestOnlyALostMajorityExcusesARefusal`.

**Repeated.** All three disks of a shard returned stale during the uploads of one round, and at the close of another. Both were refused, and `check` reported no violation.
