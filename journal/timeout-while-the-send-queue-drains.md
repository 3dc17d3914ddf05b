# A meter times out while its send queue drains (open)

**Finder.** An independent model that tested the system, with uplinks of 8 to 12 kbit/s. In the reproduction, such meters had up to two closed connections, with 24 to 91 KB
each, which the kernel was still sending beside the next attempt.

**Cause.** A write ends when the kernel has the bytes, and the timeout for the response starts then. Its margin comes from the rate of downloads, which says nothing about the uplink.

**Failed attempts.** The first counted the timeout from the last acknowledgment while the send queue shrank. Meters still abandoned their connections, probably because one packet takes 1.5 s
at 8 kbit/s, and a ciphertext's timeout starts at 1.6 s. The second also reset an abandoned connection, which discards its queue.

Each variant ran once on four uplinks that `tc` limited: 8 and 12 kbit/s, with queues of 6 and 200 KB. The uploads stayed open for five minutes. The unchanged client got four receipts, and each attempt got three.
That is no evidence of a gain, and both attempts change the failover of every meter, so neither was kept.

**Effect.** Such a meter can be charged and miss the round. No receipted update is affected.

**Test.** `TestKnownIssueReadTimesOutWhileTheSendQueueDrains`.
