# Tests of the simulator failed on a busy machine

**Finder.** Models that ran the tests beside other work. `TestMachinesShareARunningCluster` measured up to 394 receipts a second with a rate of 200.
Other tests missed an exact count of dishonest meters, because check-in closed on 460 of 500.

**Cause.** The first test assumed that a slow machine can only lower the rate, but receipts bunch after a stall. The others showed a fault of the
closing rules, which left out meters that were delayed by a second.

**Fix.** The first test keeps its workload and its limit of 300 a second. It applies the limit to the uploads that have started since their release, at
every count from 200 on, which a stall can only lower, and it compares the reported rate with the meters' history. A lower bound on the phase's length
at half the rate came first, and an independent model found it weaker. Two tests without a real clock check the release times and the computed rate.
The other tests first got a policy that forced their rounds to wait for every meter. Another
independent model found that this hid the fault, so they are as before, and the closing rules wait longer instead.

**Test.** `TestUploadGateSpreadsTheUploads` and `TestReceiptRateLeavesOutStragglers`.
