# Which addresses a meter dials

## The problem

The directory is not signed, and a meter dialed whatever it named. TLS kept a false server from learning
anything, but the time until the meter came back told a breached one whether a host and port in the home were
open, closed or absent. That can reveal an inverter or a car charger, which is what the groups hide.

## Options

| Option | Result |
|---|---|
| Refuse private and loopback addresses | Utilities run their meters on private networks, a public name can resolve to a private address, and IPv6 homes have public ones. |
| Make every failed attempt take the same time | The connection still reaches the device, and each failover would cost the longest timeout. |
| Only the owner's `--server` addresses | Safe, but each added shard means reconfiguring 300,000 meters. |
| Sign the directory | The authority is offline, and would have to follow every change of membership and its order. |
| Addresses in the servers' certificates | A meter sees a certificate only after it has dialed. |
| Patterns in the lease, such as `*.example:7400` | Saves no visit to the authority, since a new replica needs a certificate anyway, and adds a matcher that every client must get right. |
| **Exact addresses in the [lease](task-freshness.md), and the owner's** | Chosen. An address costs about 20 bytes in a task that a meter downloads once. |

## Consequences

The meter filters the directory at the one point where it enters its view, also when it comes from disk, so no role
can obtain another address. It fetches the task first, since the task decides the filter. The client never followed redirects.

An expired lease still allows its addresses; otherwise a meter could not fetch the next one from its shard.

`receipt verify` has no credential and no stored task, and at first took the addresses of any task ever signed. It now takes them
only from a task at least as late as the receipt's. Requiring an unexpired lease was rejected: receipts outlive the training, and
nobody extends a finished task. A server can therefore still name an address that a later lease has removed.

A flag on `authority task` alone would have broken the documented deployment, which signs the task before the
addresses exist. `cluster init` runs at the authority and knows them, so it adds them itself, and deployment has no new step.
Replacing a replica or adding a shard has two: `authority lease` and `operator task`.

My first plan was only to warn about addresses that the lease lacks. A shard that no meter may dial makes every meter
refuse the round, and three such rounds halt training with a misleading reason, so the coordinator now waits and names
the command. It does not wait under a lease without any address, where the owners may have configured all of them.
