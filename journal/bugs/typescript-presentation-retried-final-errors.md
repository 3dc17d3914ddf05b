# The TypeScript client repeated a refused presentation for a day

**Finder.** An independent model that tested the detection of lost receipts, by reading the code.

**Cause.** `presentReceipt` retried every error until `--timeout`. It also runs first in every later `contribute`, so a final status blocked the client without saying why.

**Fix.** The presentation ends once every replica of the shard has answered with a final status, or every configured server if none has named the shard. One replica's refusal does not end it, because the others may need the receipt.

**Cost.** None.

**Test.** Two cases about final statuses in `presentation.test.ts`.
