# The upgrade from record format 1 erased a foreign disk

**Found by** the author of [the state digests](state-digests-before-the-migration.md), who listed it as a limit.

**How it showed.** A replica starts on another deployment's directory of the same authority and addresses, such as one from before a rebuild. Its log ends before the group's begins. The leader's snapshot replaces it.

**Cause.** Nothing is left to compare, so the disk equals that of a lagging member. But the two cases need not be told apart: the repair is right for the group in both, and only the deletion is wrong.

**Fix.** The first start copies a directory of version 1 before it changes anything. The copy is removed when the group continues the log, and is kept with a warning if the group replaces any of it.
With a rebuilt cluster of 6d543f8 and one disk from before the rebuild, the real programs erased that disk without the fix. With it, the copy was identical, and the other five replicas removed theirs.

| Option | Verdict, on paper |
|---|---|
| Refuse the snapshot | One lagging member and one that is down would stop the group, and the remedy would record a loss |
| Copy when the snapshot arrives | The directory has the group's history ID by then, so its own deployment would refuse it |
| Hard links | They need no space, but a further operation in each file system of the tests |

**Cost.** That start takes the time and the space of one copy, and fails on a disk without room. A lagging member's copy stays until an operator deletes it.

**Test.** `TestDirectoryOfVersion1IsKeptUnlessTheGroupContinuesItsLog`.
