# The simulator's receipt rate mixed the clocks of its load processes

**Finder.** CI, at a load average of 150. `TestMachinesShareARunningCluster` found a `receipts_per_s` of 249, where the history gave 260 to 473.

**Causes.** That run left no history, so its cause is not certain. There were three ways to get that result.

| Cause | Evidence | Fix |
|---|---|---|
| Each load process counted from the moment at which it got the call that opens the round | Delaying one by 1.5 s gives 130 against 184 to 223. Beside 30 busy loops on three cores, the two were only 5 ms apart | Each poll bounds the process's delay from above, and the driver adds the lowest bound to its times. The same delay then gives 186, and passes |
| A receipt's time was read after the wait for the history's writer | Beside those loops, 5% were over 23 ms late, and one 149 ms | It is read when the response arrives |
| The test ignored the receipts that answer a repeated record, and permitted 10% of those. They are the late ones | By reading | It counts each meter's first receipt, as the report does. Its bounds are the same |

Sending the opening's wall time was rejected, because load machines share no clock. Two starved runs of the unchanged test passed.

**Cost.** None. The idle time and the receipts' waits get the same corrections.

**Test.** `TestResultTimesCountFromTheOpenTimeOfTheDriver`.
