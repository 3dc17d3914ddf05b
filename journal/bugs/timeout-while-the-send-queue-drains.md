# A meter times out while its send queue drains

**Finder.** An independent model that tested the system, with uplinks of 8 to 12 kbit/s. In the reproduction, such meters had up to two closed connections, with 24 to 91 KB
each, which the kernel was still sending beside the next attempt.

**Cause.** A write ends when the kernel has the bytes, and the timeout for the response starts then. Its margin comes from the rate of downloads, which says nothing about the uplink.

**Failed attempts.** The first counted the timeout from the last acknowledgment while the send queue shrank. Meters still abandoned their connections, probably because one packet takes 1.5 s
at 8 kbit/s, and a ciphertext's timeout starts at 1.6 s. The second also reset an abandoned connection, which discards its queue.

Each variant ran once on four uplinks that `tc` limited: 8 and 12 kbit/s, with queues of 6 and 200 KB. The uploads stayed open for five minutes. The unchanged client got four receipts, and each attempt got three.
That is no evidence of a gain, and both attempts change the failover of every meter, so neither was kept.

**Fix.** When a deadline passes, the socket asks the kernel whether more segments were acknowledged since the previous one. If so, the timeout counts from the last acknowledgment, plus
two retransmission timeouts while bytes are queued. The earlier attempts lacked that term, which is 6 to 80 s on these links. The kernel's backoff is left out, so the term adds 0.4 s to the failover from a
silent replica on a fast link. Acknowledged window probes deliver no segment, so a paused replica is still left.

The measurement sent 100 KiB through the client's socket over the same four uplinks, with a first timeout of 1.6 s that doubled after each failure. Every attempt started from the first byte, and no cluster ran.

| Progress is | Runs | Answered within 300 s | Abandoned connections | Seconds |
|---|---|---|---|---|
| A write that the kernel accepts (before) | 4 | 0 | 17 | |
| A shorter send queue | 4 | 4 | 1 | 73 to 144 |
| A delivered segment (adopted) | 12 | 12 | 0 | 72 to 127 |

The send queue does not shrink while a lost segment is outstanding, although later ones are acknowledged selectively. That is the likely cause of the abandoned connection in the second row.

**Tests.** `TestReadWaitsWhileTheSendQueueDrains` and `TestSocketTimesOutIfThePeerStopsReading`.
