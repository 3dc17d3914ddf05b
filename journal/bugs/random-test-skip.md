# Tests of uploads skipped at random

**Finder.** A model that reviewed the tests. A shard test was skipped whenever an honest attempt had no mask that fitted the replica's random seed.

**Cause.** That is a normal event of the proof, but a defect that made it happen every time would have skipped the tests instead of failing them.

**Fix.** The test restarts on a new shard, and fails after five such runs. Repeating only the attempt would change the attempt counts that the tests
check.

**Test.** Every test that calls `runUploadRound`.
