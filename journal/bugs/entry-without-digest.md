# Most log entries had no digest

**Found by** a model that listed the known bugs from this journal. A test that flips a bit of a received command reproduced it.

**Symptom.** A bit that flipped in a replica's memory was acknowledged and applied, unless the entry was a batch of uploads.

**Cause.** Only that command carried a digest. A record's checksum is computed when it is written, and so covered the flipped bit.

**Fix.** Every entry, membership changes included, has a CRC32C from its creation on. It is compared on receipt, after the copy into the log's write buffer, at
replay, before sending and before applying. CRC32C detects every single flipped bit, and the adversary here is a fault, so SHA-256 would only cost more.

**Tests.** `TestEntryCorruptedBeforeItsLogWriteIsRepaired` in `internal/replica`, `TestCorruptedCommandIsNotApplied` and
`TestCorruptedMembershipIsNotApplied` in `core`, and `TestCorruptedEntryIsNotStored` in `wal`.

**Cost.** Four bytes per entry, and three to five CRC32C passes over a command on each replica. These are the medians and ranges of three alternating runs of
`BenchmarkPropose` with 2,000 commands, on a 32-core machine with a load average near 100. They include the cost of [naming the history](../foreign-history.md).

| Command | Clients | TLS | CPU per command before, ms | After | Commands/s before | After |
|---|---|---|---|---|---|---|
| 150,000 bytes | 96 | Yes | 1.39 (1.33 to 1.45) | 1.65 (1.65 to 1.71) | 1,560 (1,450 to 1,790) | 1,260 (1,080 to 1,470) |
| 300 bytes | 384 | No | 0.076 (0.074 to 0.086) | 0.099 (0.084 to 0.103) | 26,300 (23,400 to 29,900) | 18,600 (17,200 to 26,700) |

**Limit.** The digest does not cover the state machine's memory, or a command before the call of `Propose`.
