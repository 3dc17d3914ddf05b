# Review of the evidence per meter, the moves and the failover

An independent tester ran the real programs with 600 to 3,000 meters on five shared cores, and checked the recorded histories. Absences dropped packets without a reset. Each case ran once.

| Case | Rounds | Most charged without a receipt |
|---|---|---|
| 2.5% away for 1.5 s or 4% for 12 s, from several times on, in one direction or both, with elections and restarts | 22 | 0.5% |
| Two shards of five replicas, with long elections, one-way links and power cuts | 8 | 0 |
| Meters of 39375743 on two shards, with absences, kills and a dead machine | 6 | 0 |
| 300 connections per replica, so that most meters are deferred | 6 | 0 |
| Moves from narrow links or a starved replica, also to an unreachable one, and with meters of 39375743 | 12 | 0 |
| Dropouts with paused or killed leaders and followers | 12 | 0 |
| Unsigned requests for the key, which did not delay the seal, and 25% away for 100 s with restarts | 3 | 0 |
| Reconnected meters, 4% away for 12 s, and a restart of the shard | 3 | 1.8%, [now fixed](bugs/restart-forgot-reconnected-meters.md) |

Check-in kept all 800 meters in seven rounds with paused, starved or cut-off meters. Every checked history had each receipted update exactly once, also after three minutes of `random_faults.py`.

Groups of three and five replicas served again within 0.4 s after 53 kills of their leaders, and within 1.7 s after 70 power cuts of all servers. 600 further schedules of the replication's simulation passed.

The changed tests follow the changed rules, and the deleted ones have replacements that use evidence per meter.

No run was large enough to move requests for the round key, and only one moved handshakes.
