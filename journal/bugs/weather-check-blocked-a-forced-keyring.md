# The weather check of a restore blocked `--force-keyring`

**Found by** an independent tester of [that check](rebuild-lost-the-weather.md).

**How it showed.** With a backup of release 39375743 that had a group of heat pumps, `operator task --restore --force-keyring` revoked nothing if the coordinator had no leader or no weather. With `--allow-no-weather`, the replicas got the keyring.

**Cause.** The command asked the leader for the weather before it published anything.

**Fix.** The check precedes the task's commit, like that of the signing time, and so follows a forced keyring.

**Cost.** None.

**Test.** `TestForcedKeyringPrecedesTheWeatherCheckOfARestore`.
