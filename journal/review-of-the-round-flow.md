# Review of the round's flow

An independent review read the changes since 39375743 to arrivals, the closing rules, return times, the upload window, balancing, the keep-alive probe, degraded replicas,
the bundle in a poll's answer, and TLS. It found no wrong answer, no loss of a receipted update, and no request that depends on a meter's group.

## The upgrade

Six replicas and two meters of 7ec67bb took the changelog's steps with the server and meter binaries, on one machine and without a round. The release needs all servers stopped, so no old server has to talk to a new one.

| Client | Server | Result |
|---|---|---|
| Old meter, old `status` | New | "upgrade blindcohort on this device" |
| New `status` | Old | "upgrade blindcohort on the server" |
| New meter | Old | **Only "tls: handshake failure"**, because it offers only P-256. The error now names the cause and the upgrade |

## Tests

Of 37 reversals of single changes, the tests caught 29. The new ones catch seven of the other eight. The worst gap was that the coordinator could have dropped the count of connected meters.
No test shows that the answer to a probe does not extend a timeout, which needs a real socket and real time. `stale-bundle` still violates `versions`.

The changed tests are as strict as before. A dropout in the bundle's stage hits the poll only if that has the bundle or reaches the planned cut, and otherwise the next request.
`Stored-Bundle` is a feature of the independence check. The expectations that did change follow new rules: the spreads, the shorter stall, and the loss that degrades a replica.

## Accepted costs

| Cost | Why it stays |
|---|---|
| A charged meter that is reconnecting when no other is connected loses the round | It is within the 1.5% that could be pending before. A silent link still counts as connected, and so do the meters of a failed replica. A moved meter sends its record before it proves again, so it is unseen for about one round trip |
| A fleet whose round trips all exceed 250 ms checks in at 750 a second per shard | Its handshakes equal those behind a full queue. The simulator's links delay above TCP, so no scenario shows it. A [baseline](check-in-overload.md#slow-fleets) has since fixed it |
| A flood of slow handshakes competes with slow meters for that rate | Exempting sources below their share would not help against one that closes its connections |
| A poll that queues for its bundle has no queue timeout | A download leaves the window after 0.5 s, so that queue advances by at least 32 MiB a second |
| A large roster uses only a part of a raised `stall-timeout` | The rate that counts as a stall still follows it. The flag's help now says so |

## The last changes to closing, redials and turns

A second review read the product changes after 36a80366. None of them adds a stall, or a way to charge a meter without a receipt, that it could show.

| Question | Result |
|---|---|
| Can stolen meters abuse the wait for connected meters? | Only for five periods. Those grow with the phase, so the delay can reach a third of its length. One stolen turn holds the uploads for the window and a twelfth, which `known-issues.md` lacked |
| Can the shorter redial collapse a large round? | It did not cause the collapse below, and no round of a million has tested it. In 300 s of virtual time, a charged meter dials 11 times instead of 8 on a silent network, 7 instead of 6 if handshakes time out, and 37 instead of 17 if they are reset |
| Is that delay always at most 3 s? | No. After eight failures the general backoff can exceed it, which limits the rate in a long congestion. `spec/wire/http.md` lacked the rule |
| Can turns overrun a deadline? | No. Seven eighths of `share_lifetime` and three quarters of `round-timeout` take precedence, and then cut off the charged turns. The default timeout suffices for windows up to 41 minutes. A witness expires by the meter's own clock |
| Does the congestion baseline keep the former protection? | **Not at first.** A replica that started behind a queue of 1.5 s, or accepted nothing for 12 s, admitted all of 40,000 handshakes instead of 2,555. One of a second now always counts as delayed, because the kernels repeat their packets by then. A fleet that is all that slow keeps the former limit |
| Is the weak uplink's test as strict? | Yes. It caught all six mutations of `uplink.go`, and passed 100 runs under the race detector |

The closing rules in `architecture.md` had grown to 480 words. They now take 250, and `spec/servers.md` has the timeouts and special cases.

### Uploads collapse on a third of the network

This bug is open. These are single runs of `experiments/scaled-million/run.sh` with 7,500 meters, which stand for 300,000, and with the limit of a second.

| Network, Mbit/s | Redial of a charged meter | Check-in, s | Uploads |
|---|---|---|---|
| 360, and the meters start without a task | Up to 3 s | 44 | 61 s, and the scenario passes |
| 120 | Up to 3 s | 80 to 90 | 95 receipts after about 70 s, and 163 after 240 s |
| 120 | Up to 45 s, as before | 80 to 90 | 111 receipts after about 70 s |

Both runs at 120 were stopped. In the first, the queue held 20,000 packets, about 7 s, and 6,000 sockets were in their TCP handshake.

Further single runs counted the charges, and compared 39375743, with its own scaled constants behind the same queue. At 120 Mbit/s its check-in collapses first: it had 4,937 of the required 6,000 meters after 198 s, and had charged none.
The runs at 120 below therefore checked in at 360, and the rate was lowered before the uploads. Each has a roster of about 7,374 meters, and its times count from the opening of the uploads.

| Network, Mbit/s | Code | Charged meters and receipts after 120 s | After 250 s | Later |
|---|---|---|---|---|
| 220 | 39375743 | 4,744 and 3,797 | | Passes, with 7,147 receipts of 7,239 charged after 187 s |
| 220 | 77016c02 | 5,065 and 3,952 | | Passes, with the same counts after 220 s |
| 120 | 39375743 | 1,560 and 0 | 2,977 and 285 | 4,618 and 3,003 after 476 s, at 13 receipts a second |
| 120 | 77016c02 | 1,724 and 0 | 3,157 and 25 | 3,381 and 68 after 381 s |
| 120 | 77016c02 with the former redial delay | 1,791 and 0 | | 2,863 and 2 after 217 s |
| 120 | 77016c02 with the limit of one second during the uploads | 1,613 and 533 | | 2,493 and 1,333 after 208 s |

The collapse is no regression, but two things are worse than before. Check-in now survives on such a network, so the round reaches the phase that charges meters.
And 39375743 began to recover after 200 s, which 77016c02 had not after 381 s. All runs at 120 were stopped, so it is unknown how many charged meters end without a receipt.

The rule for network delay does not apply during the uploads. Applying its limit of one second there gave more receipts, but the queue stayed at several seconds, and a run that also checked in at 120 had only 97 after 103 s.
It was not adopted, and has no run on a sufficient network. The queue was full within 6 s of the opening, with
about 1,000 meters charged in the first 15 s of 39375743's run. That is about the number of parked meters, which get the key on their open connections, so no rule for new connections reaches them. A fix probably has to pace the key by the completed uploads.

Up to four runs shared four saturated cores, which slowed the start of the uploads at 220. One of three check-ins of the later code at 120 also collapsed under that load.
