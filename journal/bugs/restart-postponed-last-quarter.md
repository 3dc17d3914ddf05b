# A restart postponed the last quarter of the share lifetime

**Finder.** An independent model that read the closing rules. Another showed it with a follower that kept falling silent: a round with 290 of 300 receipts was abandoned.

**Cause.** Overdue uploads end at three quarters of the round timeout or of the share lifetime. That rule uses the leader's timeline, which a restart shortens, while the shares expire by the clock.
Uploads that never stalled could therefore stay open until the shares had expired.

**Fix.** [The reserve for the decryption](outage-delay-outlasted-shares.md) counts the lifetime from the round's recorded opening.

**Attempts.** Using that age in the rule for overdue uploads was undone. It missed a restart within one window of the deadline, and with a short window it cut off returning meters needlessly.

**Test.** `TestLateUploadsEndAfterHalfOfTheRemainingTime`.

**Cost.** That of the reserve.
