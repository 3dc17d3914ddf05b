# The checker missed the timing leak on four free cores

**Found by** an independent tester that ran `.ci/mutants`. The other twelve seeded bugs were caught by the checks that their patches name.

**How it showed.** `timing-leak` ran alone on four cores, and `independence` passed. In eight of nine further runs, the delay before the commitment stayed below the limit on z, which is 7.0.

**Cause.** [The simulator's queue](timing-mutant-missed-under-load.md) hides 20 ms whenever the meters need more cores than there are. Other load is not necessary for that.

**Fix.** An exchange records what the upload's computations have taken beyond their CPU time, and the checker also compares the delay without that. The former comparison stays, because a meter that sleeps inside a computation shows only there.
The mutant, its scenario and the false alarm rate are unchanged. Training is not subtracted, because a meter without readings has none, which would be a dependence of the simulator's own making.

| The delay excludes | z in three runs alone | z in two runs that shared the cores with two others |
|---|---|---|
| Nothing, as before | 3.1 to 6.0, and once 9.1, in all nine | Once 8.8 in all four, and otherwise at most 3.2 |
| The encryption's queue | 7.2, 8.1 and 8.1 | 3.9 and 5.0 |
| Also the queues of the key's verification and of the proof | 6.8, 8.1 and 9.1 | 4.1 and 6.0 |
| **All time of those computations beyond their CPU time** | 8.8, 9.6 and 9.6 | Not run |

**Test.** `TestQueueWaitHidesNoTimingLeak`, and `.ci/mutants timing-leak`.

**Cost.** One optional field in a history, which earlier checkers ignore. A loaded machine can still hide the leak, since a goroutine also waits between its computations.
