# Review of the kernels, the shared buffers and the committee's shortcuts

A reviewer who wrote none of them read the changes of [a shard's CPU time](upload-cpu.md), [the committee's share](committee-critical-path.md) and [a meter's allocations](meter-allocations.md) once.
It found no wrong answer, loss or leak. The tests of `internal/crypto` passed with AVX-512, and their short forms with AVX2, `purego` and `GOARCH=386`; `GOARCH=arm` was only vetted. The other verdicts rest on reading.

## Gaps in the tests

| Gap | Evidence | Now |
|---|---|---|
| The coordinator's only remaining check of an attestation's vote had no test | Its package passed without the check | `TestAttestationWithAnInvalidVoteIsNotLogged` fails without it |
| The coordinator's simulations overwrote no applied entry any more | Without the private copies, only one test of memory faults failed | Only the two commands with shares keep their entries, and the replay of released logs fails too |
| Random weights reach half of the header sum's bound | | `TestWeightedSumIsExactAtMaxWeightSum` passes for widths up to 127 bits |

## Verdicts

| Change | Verdict |
|---|---|
| One pass over the headers | Both partial sums stay below 2^124. Eight evaluations with 53 bits give 2^-50 |
| Winograd's inner product, and the transposed product | The operands are reduced, so a sum of two stays below 2^51. A dishonest meter chooses neither operand in the verifier |
| Rounding with `VROUNDPD` | The stated bounds hold. A product's error is below 2^49, so every sum is exact below 8q. The stack receives only public twiddles, and the moved scratch is still erased whole |
| Retained log entries | The log, its transport and its disk reads reuse no command's buffer, and no proposer or command modifies one. The snapshots that remove shares from the disk are requested as before |
| A slow reader of deals | It keeps the 20 deals' entries, which all readers share, until a deal is discarded or its round ends |
| One hash per phase | An equal digest shows that the kept values are intact. Every change of them is still applied twice |
| The tally for a known checkpoint ID | The ID is checked against the state that holds the tally. Omitting its entry can only delay a receipt |
| Members' signatures in a batch | Single and batched checks both follow ZIP 215. Two adversarial tests fail if the batch's verdict is ignored |
| A meter's pools | A buffer is cleared to its capacity before it is pooled. The simulator encodes or copies what its hooks borrow, and dishonest provers get clones |
| Changed tests of lost checkpoints, kernels, the compaction, the measurement round, the windows' model and `nettest` | As strict as before. The block's test follows the kernel's narrower precondition |

## What can cost a round

- A shard that loses records after the seal, before the coordinator has its sum, contradicts the verifiers' ranges, and the round is refused. Records fetched during the uploads had that effect already; now the last ones have it too.
- A vote that a memory fault corrupts after its verification now reaches the key holders, who refuse the tally. The coordinator used to end such a round at once.
