# The search for key shares used public bytes

**Found by** the tester who made the last check of every promise.

**How it showed.** The 649 recorded key shares of three rounds had only six distinct values past their sixteenth byte. `blindcohort check` therefore could not have found a share on a server's disk or in its traffic.
Its search for the key holders' seeds was not affected.

**Cause.** The simulator recorded the first 512 bytes of a stored share. That encoding starts with the public commitment of the count key, which is longer.

**Fix.** It records the last 512 bytes, which belong to the secret lattice share. The search still omits the share of the count key.

**Test.** `TestHistoryHasSecretBytesOfEachKeyShare` fails without the fix.
