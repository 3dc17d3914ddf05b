# A meter that refused a task did not follow its lease

**Found by** an independent model that tested the operator's tools.

**How it showed.** A pilot's task was published, and the two machines in an excluded meter's `--server` were replaced by the documented steps. The meter
kept dialing only those two, also after a restart and after the next task admitted it. The third machine still served.

**Cause.** `updateTask` returned at the refusal, before the lease was stored and before `updateDirectory`. The meter then waited for the next task with a request that a new
lease or keyring does not answer, so it also learned of a revoked certificate only after up to 24 hours.

**Fix.**

- The meter saves the newest refused task as `refused-task`, and restricts the directory by the newest lease of either kind. It ignores a refused task that is older than another that it has, than its keyring, or
  than the revocation list in its credential, so a server cannot bring back a retired address. The file has the encoding of `task`, and may be missing.
- A server ends a held poll when the task file changes. After any hold, sleep or failure the meter asks for the current announcement, and fetches the task if that has changed. It thus learns
  of a lease or a keyring when other meters do: at once if it is connected, and otherwise within three hours.

**Tests.** `TestMeterThatRefusesATaskFollowsItsLeases` and `TestLeaseOfARefusedTaskSurvivesARestartAndNeverMovesBackward` failed before the fix.

**Cost.** An excluded meter uses 0.48 MB a month instead of 0.39, and 0.95 instead of 0.88 on a crowded server. To stay below 1 MB, it repeats its whole attempt to
participate once a week instead of once a day. It also downloads each reissued task.

**Rejected.** Ending the wait every three hours would add two connections each time, and a crowded server's meter has no traffic left for them. This was estimated, not built.
