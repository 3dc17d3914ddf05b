# With one slow clock and a dead leader, rounds opened in the past and halted training

**Finder.** An independent tester of storage and recovery.

**How it showed.** Three rounds opened under versions that were 2 hours old. Every meter stayed out, and training halted. `status` blamed slow links, and named the correct clocks as wrong.

**Cause.** Two clocks of three only bound the majority's time. The leader used the lower bound, however far apart the bounds were.

**Fix.** No round opens while the bounds differ by over 10 minutes, and `status` says so. A clock is named as wrong only if it is outside the bounds. An open round continues under the lower bound, which can only postpone its deadlines.

**Cost.** One clock that is ahead, beside a replica that was dead before the leader's election, now delays the next round too. The two cases give the leader the same samples.
Trying one round under the slower clock would keep that case running, but would spend a draw and report a false cause in the other.

**Tests.** `TestNoRoundOpensWhileTwoClocksDisagree`, `TestNeitherOfTwoClocksIsNamedAsWrong`.
