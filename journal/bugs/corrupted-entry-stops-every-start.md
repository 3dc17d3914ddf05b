# A corrupted entry stopped its replica at every start

**Found by** an independent model that checked the promises. It was documented as a manual repair.

**Symptom.** A command that was corrupted in memory before its log write stopped the replica when it was applied, and again after each restart.

**Cause.** The record's checksum was computed from the corrupted bytes, so the replay took the record for intact.

**Fix.** The log writer compares the entry's digest, and fails before it writes the batch's trailer. The replay treats an entry
with a wrong digest as a damaged record, so the replica fetches it from the leader. For entries of disk format 1 it calls the state machine's `CheckCommand` instead.

**Rejected.** Calling `CheckCommand` for all entries at replay: it also fails for a command of a later build, so a downgrade would make every replica drop its log.

**Tests.** `TestCorruptedEntryOnDiskIsDropped` in `internal/replica/wal`, and `TestEntryCorruptedBeforeItsLogWriteIsRepaired` in `internal/replica`.

**Cost.** One more CRC32C pass over the log at start.
