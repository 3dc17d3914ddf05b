# The upload proof was too weak for a whole task

**Finder.** The proof's own analysis, which listed it as a limit. It never showed in a run.

**Cause.** One proof has a soundness error of 2^-21. With 500 stolen keys, 3 replicas, 4 attempts and 32 rounds, the proved bound for a task
was 9%. A replica's restart and a change of the shards allow further attempts. The batched check of the header hashes had an error of 2^-23.

**Fix.** An attempt has two independent proofs, for an error of 2^-42, and the header check runs twice, for 2^-49. That task now has a bound of
2^-24.4, and still of 2^-20 with 10 changes of the shards and 1,000 restarts during uploads. The proofs answer the same three seeds, so an upload needs no
further request. Each expands the seeds under its own binding, because a copy of one proof would otherwise pass whenever the original does.

**Tests.** `TestInvalidUploadMustPassEveryRepetition` lets a dishonest prover guess the columns of one proof, and `TestSoundnessErrorOfATaskIsBelowItsBound`
computes the bound. Both fail with one repetition, and the second also with one header check.

**Cost.** A meter sends 23.8 KB more, which is 11% of its traffic. Proving and verifying take twice the time. A meter's proofs are 2^-59
instead of 2^-60 from simulated ones, which raises the part of delta that an upload costs by about 3%.

The table has three alternating runs of `scenarios/reference.toml` on one 32-core AMD EPYC virtual machine, which also runs all 40,000 meters. The later build
also has the [encrypted counts](bugs/breached-replica-opened-thin-slots.md) and other fixes; their costs were not measured apart. Every released total was exact.

| Commit | Round, s | CPU, s | Bytes per meter | Largest server, GB |
|---|---|---|---|---|
| 6d543f8 | 55.6 (55.5 to 61.2) | 1,316 | 214,861 | 1.18 |
| 1e68aba | 89.7 (86.5 to 100.8) | 2,220 | 242,365 | 1.21 |

**Rejected by analysis.**

| Option | Flaw or cost |
|---|---|
| Open more columns of one proof | The error cannot fall below the proximity term of 2^-27.9. |
| Replicate the counts of attempts, and move those of rounds between shards | It only restores the 9%. |
| Three proofs | The bound would hold for any policy and any practical number of restarts, for another 23.8 KB and a third verification. `RepetitionCount` selects it. |
