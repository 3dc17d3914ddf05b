# A distant fleet looked like a congested network

**Found by** the review of [the handshakes' baseline](../check-in-overload.md#slow-fleets).

**How it showed.** If all meters had round trips above 1 s, a replica admitted 250 a second in every round. So it did above 250 ms, after a flood of faster handshakes had lowered the baseline.

**Cause.** The replica compared a handshake only with the start of the current burst, which anyone can supply, and with a fixed second.

**Fix.** The replica keeps the fleet's distance: the lowest median, since its start, of the kernel's minimum round trips of 128 different authenticated meters. A handshake within 250 ms of that is never delayed.
The distance applies after the first round whose check-in has supplied such a batch. For a fleet below 50 ms it is zero, and the rule is exactly the former one.

Real sockets behind a tunnel with a round trip of 1.3 s opened 2,400 connections in 4 s to the real listener. The first round, which has the former rule, admitted 1,043. The second admitted all.

| Option | Why not |
|---|---|
| Compare a handshake with its own connection's minimum round trip | At the accept, the handshake is the kernel's only sample. Later samples pass the same standing queue |
| Use the distance in the first round too | A replica that starts behind a full queue would take it for the distance, and admit everything |
| The minimum per source address | It needs memory per meter, and a first contact behind a queue would teach it that queue |
| The distance of the previous round only | A round that collapsed would turn the protection off for the next |

**Cost.** One system call per authenticated request, until a batch has a median below 50 ms. A replica whose queue never drains from its start through a whole round takes that queue for the distance, until a batch escapes it.
The distance never rises, so a fleet that replaces a faster one has the former limit until the replicas restart. So has one in which 65 stolen keys on fast links fill a batch.

**Still open.** The first round after a replica's start has the former limit. Storing the distance would confine that to a deployment's first round.

**Tests.** `TestDistanceOfAKnownFleetDefersNoConnection`, `TestQueueIsNotLearnedAsTheFleetsDistance` and `TestKnownIssueFirstRoundOfADistantFleetIsDeferred`.
