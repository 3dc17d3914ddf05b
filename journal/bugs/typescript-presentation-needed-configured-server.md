# The TypeScript client presented a receipt only after a configured server had answered

**Finder.** An independent model that tested the detection of lost receipts, by reading the code.

**Cause.** The presentation learned its shard only from a `--server` address. While those were down, a rebooted shard did not get the receipt, although the client had just uploaded to it.

**Fix.** It starts with the shard that the process has used. After each failure of a configured server, it also asks one address of the task's lease, which covers a restarted client.

**Cost.** A pass over unreachable servers takes up to 55 s instead of 50 s. A restarted client whose configured servers are down needs up to 10 s for each unreachable address of the lease.

**Test.** The last two cases of `presentation.test.ts`.
