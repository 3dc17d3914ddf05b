# Tests of the simulator failed on a busy machine

**Finder.** Models that ran the tests beside other work. `TestMachinesShareARunningCluster` measured up to 394 receipts a second with a rate of 200.
Other tests missed an exact count of dishonest meters, because check-in closed on 460 of 500.

**Cause.** The first test assumed that a slow machine can only lower the rate, but receipts bunch after a stall. The others showed a fault of the
closing rules, which left out meters that were delayed by a second.

**Fix.** The first test keeps its workload and its limit of 300 a second. It applies the limit to the starts of the uploads, which do not bunch after
a stall of the servers, and it compares the reported rate and the held count with the meters' history. Independent models found two earlier attempts weaker: a lower
bound on the phase's length at half the rate, and a limit that counted only from the release, which passed a late burst. Two tests without a real clock check the release times and the computed rate.
The other tests first got a policy that forced their rounds to wait for every meter. Another
independent model found that this hid the fault, so they are as before, and the closing rules wait longer instead.

**Test.** `TestUploadGateSpreadsTheUploads` and `TestReceiptRateLeavesOutStragglers`.
