# Bugs found in replication

The rejoin rule is simple for a fixed group with synchronous writes. Nearly every bug came from combining it
with membership changes, snapshots or asynchronous writes.

## Found by the checks

| Bug | Found by | Fix |
| --- | --- | --- |
| **A removed leader could commit with a forgotten acknowledgement, and replicas diverged.** A leader with a stalled disk has not applied its own removal, and the rule no longer queries it. A follower acknowledges an entry, loses its disk and rejoins. The leader then collects a second acknowledgement and commits, while the other two elect a leader without the entry | Suspected while analyzing the next bug, then confirmed by a scripted schedule (`TestRemovedLeaderCannotUseAForgottenAcknowledgement`). 4,000 random schedules had passed | A query names the retired members, and a report counts only once its sender has durably fenced them |
| **Rejoin deadlocked when the learner had the longest log.** The recovery position was the learner's, no voter could reach it, and a learner cannot campaign | 2 of the first 1,000 schedules | Only voters' positions count. Every committed entry is also on a voter |
| **A replica that caught up by snapshot alone never served** in an idle group: recovery was checked only when entries were committed | 1 of the first 1,000 schedules | Check after installing a snapshot too |
| **Failover after a kill could take the full timeout**, 1.2 s instead of 0.1 s. Only the end of an established connection was reported, once, and a late message from the dead leader could restart the timer | The failover test over sockets | Report refused dials too |
| **A TLS handshake on first use deadlocked**, since its messages were held for coalescing | The benchmark with TLS | Complete the handshake when dialing |

Rejected fixes for the first bug: querying the removed member would wait forever for a dead one. Forbidding it
to campaign deadlocks when it has the only copy of a committed entry. Requiring every member to have committed
the removal deadlocks a restart of the whole group.

## Found while designing, before any run

- With asynchronous writes, the library sends vote requests before the candidate's term is durable. A replica
  could vote, lose its disk, see only lower terms and vote again in the same term. Vote requests now wait for
  the fsync.
- Reporting the last *durable* position is too low. A leader sends entries before it has stored them, and can
  later commit one with a forgotten acknowledgement. Reports include entries that are only in memory.
- A replacement could never join while the member that it replaces is down, since the rule queries everyone. A
  learner now needs only a majority that shows that it has never been a voter.

## Wrong assumptions about libraries

An audit of the first release found the first, third and fifth. I found the others by reading the same sources: `stepLeader` and
`tracker` in etcd's Raft 3.7.0, and `server.go` and `transport.go` in Go 1.26's `net/http`. Each has a test that fails without its fix.

| Assumption | What the library does | Fix |
| --- | --- | --- |
| A snapshot can be reported as sent when it is queued, since the next append follows it | The follower enters the probe state, in which every heartbeat response sends the same batch again: 99 copies in 10 s | The transport reports the write, and a loss counts as a failure |
| That is enough | A written snapshot is not yet stored, and a probe also follows every election and lost connection. With only the first fix the test still counted 99 copies, and 100 after an election | A repeated probe has no entries |
| `ReadIndex` waits for an entry of the leader's term | Not with one voter, whose commit index on disk can trail an acknowledged entry. Servers refuse such a group, but the package allowed it | The core holds such reads, a learner's too |
| `Serve` retries a failed accept | Only errors marked temporary. `ENOBUFS` or `EPROTO` ended the server | The listener retries all but its own closure |
| `WriteTimeout` limits writing | It starts when the request's header is read, so a deal that took 15 minutes lost its response, and a download could not take longer | Each write has its own deadline, set by the connection, which covers interim responses and the library's own |
| A past read deadline affects one request | After the body's last byte it fails the background read, which cancels the context of every later request on the connection | An interrupted read closes the connection |
| A dial ends with its request | It is detached. Polling a silent replica left 60 dials in progress after two minutes | The dial has its own timeout |

Only the public listener had a connection limit, so idle connections to the other two could take the descriptor for the log's next
segment, and the replica stopped. Each listener now has a share of the open-file limit. On the peer listener, refusing new
connections at the limit would have let anyone lock the peers out. So a new connection always replaces an old one, and those that have
shown a certificate move to a second pool. They move at their first request, not in `VerifyConnection`, which runs before the client
has proved that it has the key.

## Mistakes in the simulation itself

- The seeded bug "acknowledgement before fsync" first went undetected in 1,000 schedules. A simulated power loss
  closed the log before it copied the disk, and the seeded file synced on close. Without the seeded bug this
  flaw would have stayed hidden.
- The scripted failover test first missed its limit of 0.7 s: the simulation reported a killed peer once, while
  the real transport reports every refused dial. The model was corrected, and the limit kept.

## The long run

Each schedule is 25 simulated seconds of faults on three or five replicas, then recovery. It uses the real core
and the real log on an in-memory disk. It does not include the goroutines and sockets of the real driver, which
have their own tests.

After the fixes above, seeds 0 to 99,999 passed with no violation and no stall, in 12.6 minutes on 8 cores.

| Event | Count |
| --- | --- |
| Acknowledged commands | 19,182,940 |
| Elected leaders; leadership transfers | 717,125; 47,205 |
| Process starts; power losses; disk errors armed | 1,764,325; 606,744; 257,496 |
| Empty disks; old disks; corrupt files; missing files | 134,106; 75,579; 127,470; 133,574 |
| Partitions; pauses | 518,713; 259,889 |
| Snapshots taken; sent | 2,743,643; 510,721 |
| Replacements requested | 71,805 |

The checks can fail. These are the schedules, of 1,000, with a violation of safety
(`-run Seeded -seeds 1000 -count-violations`):

| Seeded bug | Schedules | Violations |
| --- | --- | --- |
| An acknowledgement precedes its fsync | 14 | Serving without an applied command 13, diverging sequences 1 |
| No step 3: reported terms are ignored | 257 | The leader counts a forgotten acknowledgement |
| No step 4: reported positions are ignored | 56 | Serving without an applied command 30, diverging sequences 24, stale reads 2 |

The first is rare because the rejoin rule repairs it unless a majority loses power together. Random schedules
are weak at faults that need five or more steps in order, as the removed leader shows; the argument for the
rule is not a machine-checked proof.
