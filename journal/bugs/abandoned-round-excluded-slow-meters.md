# An abandoned round excluded meters with a slow but sufficient uplink

**Finder.** An independent model that tested the clients ran 390 meter processes, 120 of them with uplinks of 12 kbit/s. It abandoned a round
14 s into their uploads, and 37 of the 120 reported `slow_link` in the next round.

**Cause.** The meter stored the duration of the abandoned phase as `Uplink.PhaseTime`, and stays out for a day if an upload would take more than
twice that. `discardFalseLateness` recognized such a round, but discarded only late uploads without a measured rate.

**Fix.** After a round without a decryption, it also sets `PhaseTime` to a day, so that only the window limits the upload. The rate stays, because it is
true. The next bundle can arrive while the upload is pending, as after a restart, so `endUpload` keeps the larger value. The ledger's format is unchanged.

**Test.** `TestPhaseTimeOfARoundWithoutDecryptionIsIgnored`. Without the fix, the meter stayed out.

**Cost.** A meter that fits the window but is far slower than the fleet pays for the round after a failed one, before it stays out.
