# Independent checks of three fixes

The fixes for [old tasks](task-freshness.md), [server addresses](server-addresses.md) and [a lost majority](lost-majority.md)
were checked twice. Both checkers were language models that had written none of the code. Neither check replaces a human audit.

## The first check

It examined the code before 7e37dc6 and found five faults, each with a failing test. The linked files describe them.

| Finding | Fixed in |
| --- | --- |
| One empty and one bootstrapped disk: published with 500 of 600 receipted updates | 8f1dc6a |
| A shard forgot its seal and issued more receipts: published with 570 of 600 | 8f1dc6a |
| A revocation admitted a grown fleet to its pilot's policy | 7e37dc6 |
| A new meter attested under a task that had expired a year earlier | 7e37dc6 |
| `receipt verify` dialed an address of a lease older than the receipt's task | 6fd4030 |

## The second check

It examined 9edba3f. The checker read the rejoin rule and the loss detection, the shard's checkpoint and archive, the coordinator's
driver, enrollment, the Go meter's task, directory and verifier code, the TypeScript meter's task and address checks, and the audit.
The rounds below used real server processes and 400 or 600 real meters in the test's process, on a heavily loaded machine. Nothing timed out.

| Experiment | Count | Result |
| --- | --- | --- |
| The first check's tests, as committed with the fixes | 5 findings | All pass |
| `TestLostMajority` and `TestPublishedRoundHasEveryReceipt` | 15 cases | All pass |
| The tests of `authority` and `audit`, and those of `hostile` on tasks, expiry, budgets and addresses | One run | All pass |
| Random disk faults, with 3 and 5 replicas | 2 seeds, 6 rounds | Four minority faults: published with exact totals and no alarm. Two majority faults: one refused, one published with all 400 updates. All 2,000 receipts of the published rounds have inclusion proofs |
| Two bootstrapped disks and an empty one | 1 | Refused by the checkpoint; the next round is published |
| A replica is replaced during the uploads, and then one or two disks are lost | 2 | Published with 600 of 600; refused |
| Before the endorsement, a shard is added and killed, and the active shard's leader is killed | 1 | Published with an exact total and no alarm |
| A first start with each group's third replica absent, and then late | 1, and 1 with the release | Both wait for that replica and then serve, with no alarm |
| After the publication, a shard falls back from 570 receipts to 540 and issues 30 others | 5 | The loss is reported each time. None of 30 sampled receipts keeps its inclusion proof |
| A verifier that never checked in waits for the attest phase across the expiry | 1, scripted server | **It attests a day after the expiry** |

### The finding

`verifyRange` checks the expiry before it waits for the attest phase, and a server decides how long that wait lasts. This contradicts
docs/authority.md, by which a meter attests after the expiry only in a round that it had joined. The severity is low: an attestation
is a statement about public data, and no meter encrypts after the expiry. The remedy is to repeat the check before the attestation is signed.

### A wrong guess

The coordinator keeps only the number of a published round's receipts, so the checker expected the equal count in the experiment above
to hide the loss. It did not, presumably because the coordinator compared the shard before the shard had followed the next directive. By the code, the
other order goes unreported. That lies within the limit that docs/operations.md states, but a digest of the receipts would detect it, so it is not
strictly without evidence. The remaining cases in that statement look like a power cut, and the checker found no way to tell them apart.

### Verdict at 9edba3f

| Fix | Verdict |
| --- | --- |
| Old and expired tasks | Not clean: the one finding above |
| Server addresses | Clean |
| A lost majority | Clean within the documented limits. Six random rounds are a small sample, and none of them hit the coordinator |
