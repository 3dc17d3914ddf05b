# Stolen certificates and the receipt key could not be revoked

The threat is a breached server, and there was no way back from one. After `authority renew` the stolen certificates still worked for up to a
year, the receipt key could not change, and a new authority meant a visit to every meter. The manual stated that as a limit, and an independent model that listed the known bugs counted it as one.

The fix is a signed *keyring*, with `authority revoke-certificate` and `authority rotate-receipt-key`. The alternatives were rejected by reasoning, and have no measurements.

## One signed statement

| Option | Verdict |
|---|---|
| An X.509 revocation list and a receipt-key file, each with its own distribution | Two rollback rules, and a server could pair a new one with an old one |
| Short-lived certificates | The authority is offline, so somebody would carry files every few days |
| **One keyring, inside every task** | Chosen. The task's signature binds it to the lease, so the existing expiry also bounds how long a server can withhold it |

Servers do not take it only from their log. A task waits for the open round, and the leader may be the revoked replica. So `operator task` first posts the keyring to each
replica, which saves it outside the log. On a change a replica closes *all* peer connections, [as at an expiry](bugs/expired-certificate-connections.md).

A first version could also replace the root key. That needed a certificate verifier of our own and new credentials for the fleet, and a breached server has no root key, so it was left out.

## Receipts

A retired receipt key is valid up to a task's sequence number, and not up to a round. The authority does not know the round, and the breached servers would be the source of it.
A rotation therefore signs a new task, which a breach calls for in any case. A replica whose key is not the task's refuses check-ins, because the meter would otherwise
pay for an upload whose receipt it rejects. That check showed that the shard's tests had signed receipts with another key than their policy named.

## Faults of the first version

A model that wrote none of it reviewed the first version, and another followed its manual. They found the first four faults, and the last two appeared when it was reduced.

| Fault | Fix and test |
|---|---|
| The Go meter and the server did not save a keyring from their trust file. When an older file returned, they trusted revoked servers again | Both save it when they start. `TestKeyringOfTheTrustFileSurvivesAnOlderFile` covers the meter |
| The TypeScript client kept a keyring only inside its stored task, so a restart lost that of a refused task | The keyring has its own field in the state; `keyring.test.ts` |
| With a revoked operator's file, `status` advised bootstrapping the replicas | It names the cause; `TestRecoveryFromBreach` |
| The manual did not say to start the reinstalled machine first. Restarting another one loses the majority | It does now |
| A higher sequence number sufficed, so an older copy of the authority could drop a revocation, [as it could for meters](bugs/undone-revocation.md) | A successor must have every entry, and `authority recover` merges keyrings; `TestOlderCopyOfAuthorityRecovers` |
| A rotation gave the new task a lease of 30 days, also in a pilot | It keeps the lease; `TestRotationKeepsBudgetLeaseAndPilot` |

## Tests and cost

`TestRecoveryFromBreach` runs the commands of the manual between two rounds. It checks the stolen certificates on open and new connections, also after a restart with the old trust file, and then the old receipt, a forged one and the budget.

A keyring that has never changed adds 4 bytes to the task. A changed one adds 80 bytes, and 32 for each certificate, 36 for each receipt key and 8 more than its length for each name.
Every change makes all peers reconnect once. The TypeScript client no longer resumes TLS sessions, because it needs the certificate of each connection.
