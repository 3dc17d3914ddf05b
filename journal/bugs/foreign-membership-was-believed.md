# The membership on a foreign disk was believed

**Found by** scenarios of the simulation, after a [related bug](foreign-disk-with-other-addresses.md).

**Symptoms.** A replica on a foreign disk with other members took no part, but never exited. An empty replica beside it said that it had been replaced,
and never joined, if the foreign group had replaced that ID.

**Cause.** The first waited for the voters on its own disk, and did not query those that its disk lists as removed. The second ended its queries at the first report of its removal.

**Fix.** A foreign replica waits for the members of the selected history. It queries all its contacts once a report or a leader's heartbeat disputes its history. An empty replica
believes in its removal only when a majority of the voters report that history.

**Tests.** `TestForeignDiskWithMoreMembersStops`, `TestForeignDiskWithReplacedMembersStops`, `TestEmptyDiskIgnoresAForeignRetirement` and
`TestReplacedMemberWithAnEmptyDiskSaysSo` in `internal/replica/simulation`.

**Cost.** A removed replica with an empty disk keeps querying while a majority is down.
