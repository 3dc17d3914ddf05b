# A new leader denied leading during its first fetch

**Finder.** An independent model that tested the fixes of the core killed the coordinator's leader during the seal, with 150 kbit/s from the shard.
For 24 s, `status` said that no replica answers as the leader, and `operator schedule` failed.

**Cause.** The service learned of its driver only after the first step, whose fetch can take 30 s.

**Fix.** A fetch stores the driver before it starts. A first step without a fetch is unchanged.

**Test.** `TestNewLeaderAnswersBeforeItsFirstStepEnds` gets no status without the fix.

**Cost.** `waiting_for` is empty during that fetch.
