# A rebuilt cluster accepted revoked certificates

**Found by** an independent model that tested the operator's tools.

**How it showed.** Between the bootstrap and the next task of the documented recovery, a revoked operator certificate resumed training and changed the schedule.

**Cause.** A server kept its keyring only in the data directory, which a rebuild empties.

**Fix.** A server saves the keyring beside its certificate file too, and `operator task` warns if it cannot. A new `server.pem` also holds the keyring under which it was issued, for a reinstalled machine. The server applies that one to its peers without adopting it, because it may never be published, and would then conflict with the one that is. Rewriting `trust.pem` was rejected: replicas share it, and the unit makes it read-only. Sending the keyring with `add-shard` would leave the time before that command open.

**Test.** `TestAdoptedKeyringSurvivesAnEmptiedDataDirectory` and `TestServerFileCarriesTheRevocationsThatPrecedeIt`.

**Cost.** One more synced file per keyring. A server with a new file refuses a revoked peer even before the revocation is published. A machine that is reinstalled with only files from before the revocation has no record of it until it gets a task.
