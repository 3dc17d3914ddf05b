# What a copy of the authority cannot know

**Problem.** Three open bugs shared a cause: a number that one directory counts was taken for a statement about all of them. A copy reached [the task number of an outgrown fleet](bugs/copy-admitted-an-outgrown-fleet.md)
and [the keyring number of a certificate](bugs/copy-missed-a-revoked-name.md), and a gap in the task numbers [hid a budget](bugs/unpublished-task-hid-the-proved-bound.md). [The review](review-of-operator-fixes.md) expected new
formats of the credential, the keyring and the policy.

**Constraint.** A meter of 39375743 decodes the task strictly, and also other meters' credentials, in every vote and roster. One credential of a new format on a committee would stop all those meters, and so would any new task,
including the one that ends a breach. They also verify the votes and the servers' certificates, so a rule that only new meters apply would not protect them. The chosen design changes no layout that a meter reads, and released meters enforce it.

## Options

The rejected ones were only argued.

| Bug | Option | Result |
|---|---|---|
| Fleet | A credential with the fleet's size, which everyone compares with the policy's limit | Exact, and rejected for the constraint. It is the fix of the remaining case |
| | A random value per enrollment, which later tasks must list | A copy that enrolls the same file again cannot repeat it, so every such meter would need a new credential |
| | Skip more task numbers | A heuristic, and [it failed before](bugs/older-authority-copy-undid-restrictions.md). The task number is also part of every version |
| | Advance the list's number by each outgrowing file | The same meters in other files give a lower number, which strands them |
| | The list's number is at least the fleet's size | Chosen. Any order of enrollment gives the same number, and it needs no state |
| Name | A certificate names its revocation's nonce | The keyring must then keep every revocation, and released meters ignore the nonce |
| | A certificate names its time of issuance | A clock that was ahead makes it irrevocable by name |
| | A certificate names the last revocation of its own name, and revocations are numbered by time | Chosen. The clock matters only if both copies have revoked that name |
| Budget | A field of the policy | Rejected for the constraint |
| | A signed appendix that only servers get | It must pass through `save-task`, `published-tasks`, the snapshot and the recovery |
| | An entry of the chain | Chosen. Recoveries already merge chains, and a maximum is the right merge |

## What first drafts got wrong

1. Only a new policy raised the list. Meters outside a pilot then ignored all its leases, and would have missed a replaced server. A lease now raises it too, while the last enrollment still refuses the policy.
2. A copy that recovers such a task gets the fleet's number without the fleet. The chain therefore states the counts, and the copy adds the meters that it lacks to the population.
3. A recovery that keeps a policy's number checked no population, although it raises the list.
4. Two copies that revoke one name in the same second have equal numbers, and the merge dropped one. A recovery now revokes that name again.
5. A simulation's task inherits summaries without adding its budget. The authority and the coordinator therefore add every budget that they have seen.

## Cost

A task grows by 40 bytes whenever the fleet, the epoch or the largest budget has grown, and such an entry counts toward the 8,192 ancestors. `revoke-certificate` with a name waits for the next second, and `authority lease` reads the enrollments.
For 300,000 meters on two shared cores, it takes 0.24 to 0.29 s instead of 0.04, and `authority task` 0.33 to 0.47 s against 0.35 to 0.44, in three alternating runs.
Meters that have outgrown a pilot wait at their configured servers until its next lease. `tasks.state` has version 6, because a released authority would sign without updating the summaries.

## The upgrade

A deployment of 39375743 with 420 meters, three of them real processes, ran a round under its second task. The servers, the authority and one meter were then upgraded. Four further rounds had every receipt:
under the existing task; after a rotation with two revoked names and an unpublished task, with a known bound; under a copy's task, which a released meter of the lost enrollment refused; and with that meter and its
first credential, once the copy had enrolled its file. Both releases refused the certificate that the lost directory had issued. This ran twice. Without the fixes, it stopped at the unknown bound.

## What remains

A credential that fitted the last policy must be valid under the published list, so it cannot demand a higher one. A copy that lacks it and signs a smaller policy admits it. Such enrollments at most double the fleet, where the
bug had no bound. Credentials that an earlier release has issued keep their numbers. A copy of the files [now refuses](bugs/copy-took-itself-for-complete.md) to sign until its operator confirms it.
