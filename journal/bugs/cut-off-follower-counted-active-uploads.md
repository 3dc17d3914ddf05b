# A follower that was cut off counted receipted meters as active

**Finder.** A model that measured rounds on three servers. One failed link held the uploads open for 9 s longer than they needed.

**Cause.** The follower's meters had moved to other replicas, and it could not learn of their receipts. The coordinator still added its active
uploads.

**Fix.** Only serving replicas count. The failover delay and the straggler period cover the meters that are moving.

**Test.** `TestReplicaThatIsCutOffHasNoActiveUploads`.
