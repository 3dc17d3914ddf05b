# A long absence from the middle of the uploads lost 10% of the roster

**Found by** an independent tester of the sealing rule.

**How it showed.** 25% of 600 meters were away for 100 s, from when half of the roster had receipts. The seal came after about 80 s, and 61 were charged without a receipt.

**Cause.** The quiet period followed only the meters without an upload, so it shrank the later a fault began.

**Fix.** While over 0.5% of the roster are pending or silent, meters that have uploaded and are unreachable count as missing. [The review](../review-of-sealing.md#a-long-absence-that-starts-late) has the design and two failed attempts.
Meters that were deferred with their receipts were [covered later](absence-without-socket-evidence.md).

**Test.** `TestLongAbsenceFromTheMiddleOfTheUploadsEndsBeforeTheSeal`, `TestReturnOfUnreachableMetersLeavesTheOthersTimeToRedial` and `httpapi/unreachable_test.go`.

**Cost.** One system call per poll that is held for over 6 s. An unreachable meter costs one signature check, and one system call a second. With 3,000 meters, `reference.toml` kept its quiet period of 20 s with silent dropouts.
Ordinary dropouts close their connections, so they add nothing.
