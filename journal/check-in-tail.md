# The tail of check-in

## Problem

On three Zen 4 servers, the reference round's check-in took 5.0 and 6.7 s, although its [spread](spread-arrivals.md) ends after 2.7 s. With silent dropouts it took 8.4 s.

**The limit.** A check-in cost the servers about 0.7 ms in the shard's process and 0.15 ms in the network's tunnel, which is 1.4 s on 24 cores. The hosts withheld another 10 to 45% of the time.
The 1.3 GB of bundles need 0.6 s. The two faster servers were only a quarter idle during the spread, so the spread is near their capacity, and the loss is what follows it.

| Observation | Cause |
|---|---|
| One server was busy for 1.4 s longer, while the others idled | Meters choose a replica at random, and stay in its queue of handshakes, which has room for 3,584 |
| 4,000 check-ins were answered within 0.2 s at the end | A batch of check-ins waits for a core behind those handshakes, so all batches pass when the last handshake has. That delays no work |
| The phase closed 0.6 s after the last check-in | 2.4% of the meters drop out before their check-in, and each stays pending for 2 s, or 6 s if it is silent. So no check-in could close before 4.3 or 8.3 s |
| The report's `check_in` was another 0.8 s longer | The killed leader's successor reports when it applied each step. By the leader's log, the roster took 0.05 s, and the 0.8 s belong to the deals |

## Decision

**Queued handshakes move.** A replica reports the length of that queue. After each poll, the coordinator has the excess over the mean deferred with a delay of 1 ms, and those meters draw a replica again, as after any deferred connection.
Nothing changes for a meter, and equally busy replicas move nothing.

**The last dropouts are extrapolated.** If 2% of the meters that arrived over a timeout ago have timed out, 2% of the later ones will. Only the pending meters beyond that hold check-in. If the earlier ones were merely delayed,
their check-ins continue without a gap after the spread, and the rule for a stall waits for them. Silent dropouts still cost their first timeout: before 6 s, nothing tells them from meters that compute for 5 s.

These are the closing times of the real planner, in virtual time with servers of unlimited speed:

| 40,000 meters | Before, s | After, s |
|---|---|---|
| 2% close their connections | 4.3 | 3.0 |
| 2% fall silent | 8.3 | 6.5 |
| 2% reconnect after 1.5 s, and the last arrives at 4.2 s | 4.4 | 4.4 |
| Beside dropouts, 1% are paused until 7.6 s | 7.9 | 7.9 |

## Measurements

A quarter of the reference round, with a quarter of the arrival rate, ran alternately on 32 cores. Every run had the same roster of 9,793 meters.

| Check-in, s | Without the change | With it |
|---|---|---|
| Both changes, with equally fast replicas | 4.60, 4.44, 4.46 | 3.23, 3.23, 3.22 |
| The moves alone, while one replica shares a core with 11 busy loops | 9.81, 5.78, 5.18 | 3.90, 3.82, 4.08 |

With 40 busy loops the replica was degraded in five of six runs, the moves gained nothing, and check-in took 13 to 17 s. One of those runs, with moves, lacked two meters.
On three Zen 3 servers, check-in took 3.6 and 3.3 s, and 6.2 s with silent dropouts, against 6.6 s for release 39375743. Those builds had other changes too.

That 6.2 s was earlier than the rule should allow. Check-ins lag behind dropouts, so the first tenth of a second overstated the fraction. The earlier meters must now be 15% of all.

## Not built

| Option | Why not |
|---|---|
| A replica defers by the delay of its own queue, without the coordinator | If all replicas are equally slow, the meters circulate. By calculation that takes a fifth of the servers' time |
| Check-in signatures overtake the handshakes | It removes the burst, and leaves the same work before the last check-in |
| Ignoring up to 3% of closed or idle connections | It also closes on a gateway's reset or a paused load machine at the end of the spread |
| A shorter silence timeout for meters that promise to be fast | One starved machine of the simulator has 4% of the meters, and would break that promise |
