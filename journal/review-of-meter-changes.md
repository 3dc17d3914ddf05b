# Review of the meter's changes

A model that wrote none of the code compared the upload in five requests, the spread of arrivals, the staggered turns, the shortened task download,
the stored rows and the load profiles with [the promises](../docs/promises.md). It read the code and ran single tests, but no cluster under load.

## The defect

`history-tail` was missing from the list of state files, so `--forecast` could name it, and the two files would overwrite each other. A test now
compares that list with what the worker writes, and fails without the fix.

## What holds

| Question | Reason |
|---|---|
| The bound on proof attempts, without the record | The replica counts attempts at the commitment, which names its nonce and is signed. A dishonest meter could always skip the record |
| One answer per step, after a move | The meter keeps one prover per nonce, which refuses a second seed. Another replica gets a new commitment, which the ledger counts toward its 20 |
| A receipt after a reset | A meter resets only after a complete response. After any failure or reboot it posts the record, whose answer is the receipt |
| Descriptors, with a forged resend mark | Resends and deferrals share 1/32 of the connection limit, which the descriptor budget reserves. A forger can use up that share, and honest resends then wait like other meters |
| Timing | The spread depends on the task and the meter's public roles. A turn depends on its ID, the step and a download before the training. A refresh during either wait has its fixed length |
| The measured round | It includes the spread, because each simulated meter boots after the round opens. Meters that prefetch for narrowband turns have their spread in `prefetch_s`. The task's download is outside it |
| The task's chain | The restored task must have the announced digest, and then passes the same signature and descent checks. Otherwise the meter downloads all of it |
| `history-tail` | An erasure removes it twice, and a worker ignores one that predates the erasure. The process that uses the network never opens it. As for `history`, no file permission enforces that |
| Load profiles | The meter scales before it clips, so the norm, the charge and the gate are unchanged. Shrinkage uses only released totals, and the meter's part runs in its training window. No release has stored a profile |

The tests of a negative import, of a sparse logger and of a plan for years of profiles each fail with their fix reverted.

## Changed fault tests

| Change | Verdict |
|---|---|
| The cluster tests and the stress fleet hold or cut at the commitment instead of the record | As strict: it is still the first request after the charge |
| A failure at every step of an upload | Stricter: it now asserts that each failure was injected |
| "Wait for the key" merged into "round key", in Go | As strict, since they are one request now. No long outage starts at the poll of a meter that waits for its turn, which uses the same retry loop |
| The same merge in TypeScript | As strict, but the neighbouring test's outage had moved from the wait for the key to the lease's refresh. It now has both |
| `TestLongQueueDefersOnlyVerifiedRecordsOfNewUploads` replaced | Its rule is deleted, and `TestMeterIsActiveUntilItRetries` covers a deferred meter. No test showed that a commitment alone makes a meter active, and one does now |
| Failover of a session | Two more cases, and none changed |

The scripted server sends no nonce by default, so most adversarial tests still start with the record. The key holder's long outage now also starts at the commitment.
