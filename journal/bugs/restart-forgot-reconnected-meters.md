# A restart forgot the meters that had reconnected

**Found by** an independent tester of the evidence per meter.

**How it showed.** All meters had replaced the connections of their check-ins, as a large fleet does. 4% were then away for 12 s, during which the shard's replicas restarted. In three rounds, 8, 10 and 11 of 600
were charged without a receipt, and none without the restart.

**Cause.** Such a meter has no identity from its round key to its first record, and the coordinator dropped their count with the process that had reported it.

**Fix.** That count stays for 20 s. No upload can lower it, so a replica that has not restarted bounds it by its own: meters choose their replicas at random, and an absence shows at all of them.
None was charged without a receipt in seven such rounds with kills and restarts.

**Test.** `TestReconnectedMetersOfEndedProcessesRemainExpected`.

**Cost.** If all replicas of a shard restart during the uploads of reconnected meters, and over 0.5% drop out, the phase lasts until 20 s after the restarts: 23.7 s instead of 5.1 with 600 meters. With one killed replica it took 4.7 s, and 5.3 before.
