# Keeping a meter off old tasks

## The problem

Version 1 checked only that a task did not move backward from the one that a meter had stored. A new meter
had stored none, so it accepted any task ever signed. A test server replayed a pilot task with 280 keys that
were long revoked, seated a committee with them, and decrypted a new meter's upload. It could also offer one
task of each past budget epoch, oldest first, and get a whole budget from each. A meter that did have a task
could be held on it for ever.

## The floor

| Option | Result |
|---|---|
| Give the meter its first task together with its credential | Works, but adds a file to every installation, and a meter that loses its task file loses the floor. |
| **Put the floor in the credential** | Chosen. `first_sequence` already names the policy, so only the revocation sequence is new: 4 bytes, 240 per round certificate. |
| Accept only task files written after the enrollment | The simplest rule, and the strictest. Every small batch of new meters would then wait for an operator to publish a task. |

The chosen floor still accepts the task that is current at enrollment. I first took that for harmless, but the
documented order is to enroll the fleet and then sign its task, so after a pilot the current task *is* the pilot's.
Twenty stolen keys are far within a fleet's bound of 332, and a pilot of a few hundred meters tolerates about 3.
The strict rule therefore applies when an enrollment more than doubles the fleet for which the task was signed.
Below that, a new meter has the protection of the fleet that it joins. The factor of two is a judgment, not a derived value.

The strict rule first raised the revocation sequence, so that the fleet refused only the pilot's current task *file*. That was
wrong: any revocation, lease or `cluster init` signs the same policy under a higher sequence, and silently admitted the fleet.
The floor belongs on the policy. The credential's `first_sequence` now skips a number, and so does the next task, which needs no new field.

A version 1 credential has no revocation floor and needs none: a meter refuses all version 1 tasks, and every
version 2 policy requires the revocation list of its own signing, which is later than that enrollment.

## The expiry

| Option | Result |
|---|---|
| In the policy | An extension would be a new policy, with a new seed and the training schedule back at step 1. |
| In the revocation list, as it was signed | The list was independent of the policy, so a fresh list would have revived any old policy. |
| Count rounds instead of time | `max_round` does that already, and a server that holds a meter back also chooses its rounds. |
| **A lease, signed together with the policy and the list** | Chosen. The second signature now covers the whole task, so the binding costs no bytes. |

The lease shares the revocation list's sequence number. One number orders both, and the credential's floor covers both.

Thirty days is a compromise: it is the time for which revoked keys stay useful against a meter that is held back,
and also the interval between visits to the offline machine. Expiry trusts the meter's clock, as TLS already does.

A meter checks the expiry before check-in, before encryption, and before it attests in a round that it has not joined. I had left
out the last, because an attestation discloses nothing, but it let a new meter serve a task that had expired a year earlier. Refusing an expired task when it
is fetched would have cut new meters off from the final models of a finished task, and a rebooted key holder off from
its round. The coordinator applies the clock in its driver only. In a command, it would make replay depend on the date.

## Version 1 tasks

Granting them a grace period would have kept the attack open for that period, so they permit no round. They still verify,
without the policy check, because stored bundles and old receipts depend on them. An upload that is pending at the upgrade
is discarded: even its record holds encrypted counts, under a committee that may be the pilot's.

## A task published during a round

The coordinator ends the round and publishes the task in two consecutive log entries. A meter saw the first
announcement, fetched the bundle of the second, and reported it as belonging to the wrong task. Treating any later
bundle as a reason to wait would have silenced the refusal of a forged one. The meter now reads the announcement
again after a mismatch, and fails only if the round has not advanced. With 600 meters none fails; without the
change, the same test fails with `refusing bundle version 2.1`.
