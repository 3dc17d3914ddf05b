# A restart postponed the last quarter of the share lifetime

**Finder.** An independent model that read the closing rules.

**Cause.** Overdue uploads end at three quarters of the round timeout or of the share lifetime. That rule used the leader's timeline, which a restart shortens, while the shares expire by the clock.
Uploads that never stalled could therefore stay open until the shares had expired.

**Fix.** The rule uses `computeSpareTime`, which counts the lifetime from the round's recorded opening.

**Test.** `TestOverdueUploadEndsInTheLastQuarterAfterARestart`.

**Cost.** None.
