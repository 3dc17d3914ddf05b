# Meters stayed on a slow replica

**Finder.** A model that measured a round of 300,000 meters. Beside one slow server, the round had half of its receipts after 180 s.

**Cause.** A meter left a replica only after a failure. Interim responses and return times are no failures, and had no limit.

**Fix.** A request that one replica has queued, or deferred repeatedly, for 30 s goes to the next replica. The timeout doubles with each such move, so a shard that is slow everywhere causes two or
three moves in five minutes. In a queue it starts at the first interim response, and grows by the time that the request took to send, so a slow link does not cause a move. Held polls are exempt. No input of the rule depends on
the meter's readings or group.

| One of three replicas | Round before, s | After, s |
|---|---|---|
| Verifies 7 uploads a second, in a patched build; 3,600 meters | 183 | 71 |
| Has 20% of one core; 6,000 meters | 57 | 47 |
| Has 6% of one core; 6,000 meters | 44 | 82 |

Each figure is one run on a heavily loaded machine. Only the first pair ran at the same time. The other load varied between the runs of the other pairs, so they show no effect either way. The round of 300,000 was not run again.

**Cost.** A move costs a handshake and the meter's position in the queue, and at worst one proof and one transfer. The slow replica counts a meter that has left as active until it has finished the work that it had begun.

**Test.** `TestMeterLeavesASlowReplica`.
