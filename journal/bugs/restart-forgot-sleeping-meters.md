# A restarted replica forgot its sleeping meters

**Finder.** The model that wrote the rules for idle meters listed it as a limit. After a restart during a long pause, the next round opened while the
meters that it needed were asleep. Three such rounds halt the training.

**Cause.** The count of sleeping meters is in memory only.

**Fix.** A replica reports its uptime. If one has started more than 2 minutes into the idle time, the planner counts as sleeping every meter by which
the waiting ones fall short of the last roster. It does so until the minimum roster is waiting, and for at most three hours, which
bounds every sleep. Meters that have left for good can cause the same wait, if the minimum roster needs them.

That left two cases: a task's first round has no roster to compare with, and a restart within 2 minutes of a round did not count. The coordinator therefore also
stores the largest number of sleeping meters that the replicas have reported since the last round, and of those that sleep through a pilot. After any later
restart, that number counts like the roster. Waiting after every restart was rejected, because a cluster without meters would then wait for three hours.

**Cost.** A log entry whenever the number has grown by 1/16, which is at most about 180 between two rounds of 300,000 meters, and about 20 bytes of the snapshot.

**Tests.** `TestOpeningWaitsForMetersThatARestartedReplicaHasForgotten` and `TestOpeningWaitsForRecordedSleepingMeters`.
