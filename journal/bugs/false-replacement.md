# `replace-replica` reported a replacement that had not happened

**Found by** an independent model that tested the storage. Two others repeated it on the real programs.

**Symptom.** After 4 had replaced 2, `replace-replica 2` with the configuration of member 3 printed "Replica 3 has replaced replica 2".

**Cause.** A replacement counted as complete if the old ID was retired and the new one was a member.

**Fix.** The membership lists its completed replacements. For one of disk format 1, the order of its lists gives the latest.

**Test.** `TestOnlyTheSuccessorCountsAsAReplacement` in `internal/replica/simulation`.

**Cost.** Repeating a replacement from before the upgrade fails, unless it was the group's latest then.
