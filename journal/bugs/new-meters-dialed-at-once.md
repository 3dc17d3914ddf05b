# A fleet without a task still filled the network with its first packets

**Found by** the scaled model of a million meters, and listed as an open bug after [the first fix](fleet-without-a-task-saturated-the-network.md).

**How it showed.** A million new meters started together. Their first SYNs filled the queue, and only 8 of the model's 25,000 meters had checked in after 10 s.

**Cause.** The delay by ID applied only after an unanswered attempt, so that a pilot with serial numbers need not wait.

**Fix.** The delay precedes the first packet, and the special first attempt is gone. A delay below 2 s is skipped, so the IDs below 24,000 dial at once.
A pilot's wait happens once and endangers nothing, whereas the full queue is shared with the meters that are in a round.

These are single runs of [the scaled model](../../experiments/scaled-million/run.sh) with `WITHOUT_TASK=1` on four cores, stopped after check-in. Its queue holds a second at about 8,500 packets.

| Build | Check-in, s | Longest sampled queue, packets |
|---|---|---|
| A million, before | 127 | 43,393 |
| The delay before the first packet, except below 1 s | 86 | 74 |
| **The same except below 2 s** | 86 | 223 |
| That with 300,000 meters | 26, against [40 before](../check-in-recovery.md) | 456 |

**Test.** `TestMeterWithoutATaskDialsAfterADelayByItsID`. It replaces the test of the first fix and that of the known issue.

**Cost.** A meter that has never had a task, and whose ID is 24,000 or more, waits up to 100 s at each start. It can miss a round in that time, uncharged. A meter with a stored task is unaffected. [The log states the delay](new-meter-looked-hung.md).
IDs that are not consecutive can still coincide modulo 1,200,000, and meters that are started in falling order of their IDs arrive faster than they start.
