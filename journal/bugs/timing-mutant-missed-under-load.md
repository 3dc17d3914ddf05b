# `.ci/mutants` missed the timing leak on a loaded machine

**Finder.** A model that ran all seeded bugs in parallel. `timing-leak` was missed once, and caught in three of three runs alone.

**Cause.** The seeded 20 ms per slot preceded the encryption, for which simulated meters wait in a queue. Under load, that wait differed by a median of 3.7 to 3.9 s between the meters of a pair.
The leak could show only by changing their order in the queue, which needs them to arrive within about 20 ms of each other.

**Fix.** `timing-leak` is unchanged, and runs alone after the other mutants. In a further mutant, `timing-leak-after-receipt`, the same delay precedes a request that waits in no queue: every mutated meter asks for the round's evidence after its receipt. The median jitter there is 0.06 ms.
The checker, its limit and the scenario are unchanged. These runs shared five cores, four or five at a time and mostly beside other tests. The limit on z is 7.0, and the 152 pairs allow at most 12.3.

| The delay precedes | Caught | z |
|---|---|---|
| The encryption, as before | 1 of 4 | 4.9 to 8.3, and 11.2 alone |
| A second request for the task when the uploads open, for which all meters wake together | 7 of 8 | 6.5 to 12.0 |
| **A request for the evidence after the receipt** | 8 of 8 | 12.0 to 12.3 |
| The same request with a delay of zero, as a control | 0 of 2 | At most 2.3 |

A longer delay was rejected, because it would show less of the checker's sensitivity. Replacing the first mutant by the second was undone for the same reason.

**Test.** `.ci/mutants timing-leak timing-leak-after-receipt`.

**Cost.** The script takes one run longer. On a machine with other load, the checker can still miss a leak of 20 ms before the encryption: at load averages of 50 to 65 on 32 cores, it caught `timing-leak` in three of five runs.
