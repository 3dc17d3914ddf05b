# A fleet without a task saturated the network for over a minute

**Found by** the scaled model of a million meters, and listed as an open bug.

**How it showed.** A million meters that had never had a task started together. The network's queue was full for 75 s, and check-in ran into its window of 240 s without 2% of them. On three servers, 300,000 filled the network for 18 s.

**Cause.** Such a meter knows no spread. It dialed two replicas for 4 and 8 s, in which its kernel sent eleven SYNs, and each of those was answered and reset. Its backoff then began at a few seconds.

**Fix.** Its first attempt sends one SYN. If that is unanswered after 0.9 s, it waits for a time in proportion to its ID, which is unique and so spreads any fleet. [The journal](../check-in-recovery.md) has the options.

**Test.** `TestMeterWithoutATaskRedialsAfterADelayByItsID`. In the model, the queue is now full for 20 s, and check-in takes 130 s with the whole roster.

**Cost.** A new meter with an ID of 12,000 or more waits up to 150 s once, if its first replica is silent or its round trip exceeds 0.9 s.

[A delay before the first packet](new-meters-dialed-at-once.md) has since replaced this fix and its test.
