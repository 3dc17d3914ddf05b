# Is the wire specification enough to write a client?

A meter vendor gets `docs/spec/wire*` and `testdata/vectors/`, not the Go code. To test that this suffices, a
model wrote `clients/typescript` from the specification alone: those pages, the pages that they link to,
and the vectors. It opened no Go source until the client passed the vectors, and then only tests and the
test cluster, with the godoc of the authority, identity, schedule and local cluster APIs.

## Result

The client has about 2,000 lines. It passed the vectors on its first run, and its first round against a
cluster of 600 Go meters released the exact total. No formula, encoding or digest was wrong. Unused
vectors: `inclusion.json`, the verifier's range index, and the malformed ciphertexts.

| Experiment on a copy of the client | Result |
|---|---|
| Add 1 to one encrypted value | The shard issues a receipt; the test fails on the total, as it should |
| Exit before saving the receipt; restart after the round has ended | The saved record recovers the receipt |
| Start while the round is idle | The task and the bundle are served, and `c1` is ready before check-in opens |
| Wait 10 s before encrypting, with an upload window of 5 minutes | **410 for the record, after the charge to the budget** |

The last result was a wrong guess that the specification invited. The cluster test had the same race, and
now sets `min_upload_fraction` to 1.

## What was unclear or incomplete

| Page | Problem | Change |
|---|---|---|
| meter | `upload_time` read as the time that a meter has. Uploads close earlier when arrivals stall. | Stated, with a link to the rule |
| meter | The steps waited for check-in before the downloads and the header hash, which is the slowest work of a round | They now come first |
| meter | "Skip" was undefined, as was `last` after a reboot | Defined |
| meter | No action for a 410 on the round key, or for final statuses of an upload other than 404, 409 and 410 | Added |
| meter | The saved upload lacked its round ID, its `receipt_key` and a way to find the shard's addresses | Added |
| meter | Skipping a round after a reboot seemed to need a saved marker | The 409 does it |
| meter | No `slot` was given for weight 0 | It has no effect |
| http | An inactivity timeout of 1.5 s would end every held request | Add `Wait-Ms` |
| learning | "The next nonzero value" could mean the same index again | One step per index |
| wire | In `encryption.json`, keys have 1,016 values instead of 1,024, and the noised inputs include the contribution | Stated |

## Cost

Node.js 20.20 on a shared AMD EPYC virtual machine, for the round of the vectors (2 slots, dimension
1,150); median and range of 5 runs, in ms.

| Step | Time |
|---|---|
| Generators, once per process | 1,075 (1,036 to 1,421) |
| Sampling and `c1` | 104 (97 to 116) |
| Header hash | 688 (595 to 712) |
| Round key with 60 votes | 550 (370 to 555) |
| Noise and encryption | 94 (91 to 102) |

The encryption needs no NTT: Kronecker substitution makes each polynomial product one `BigInt` product.

## The upload proof

The test was repeated for wire version 2. A model added the prover and the upload exchange, about 1,100 lines,
from the pages and the vectors, without opening the Go prover, verifier or meter. All 19 intermediate values of
`proof.json` matched on the first run, and the first live round gave a receipt and the exact total. No formula
was wrong. The gaps were all in the rules around the computation.

| Page | Problem | Change |
|---|---|---|
| encryption | It still said that a wrong encryption gets a receipt and spoils the round | Removed |
| proof | The test for a proof's existence named no roster size. No vector decides it; the sentence after it implies the smallest. | `min_roster_size` |
| meter | The list of policy checks lacked that test, so a client written from that list would omit it | Added |
| proof, meter | They disagreed on when the witness is erased: the upload deadline, or after an hour | One rule, in meter |
| meter | Erasing the witness "from memory at the 20th commitment" would end the 20th attempt, which contains it | Attempts continue |
| meter | The saved state lacked what a new attempt needs after a reboot; only the table of checks hinted at fetching the key again | Listed. The client saves the key, about 40 KB. |
| meter, http | No action for a 400 or 403 within an attempt, or for a 410 in steps 2 to 4 | Added |

| Experiment with real replicas | Result |
|---|---|
| Lose the first response to each of steps 2 to 5 | Same seeds, failover at the third loss, exact total. The cluster test now does this. |
| Cut the transfer after 35,000 of 64,282 bytes | It resumes at 35,000 within the attempt |
| Abandon the meter there, and start a new one from the state file | A new attempt, which resumes at 35,000 on the same replica and at 0 on another |

A product modulo `p` takes 15 to 21 ns with 25-bit limbs in `binary64`, and 94 to 102 ns with `BigInt`, so the
transforms use the former. The lifts need 128-bit products once per upload, and stay in `BigInt`. These are
medians and ranges of 5 new processes, in ms, with a load average of 70 on 32 cores.

| Step | 2 slots of 1,150 | 8 slots of 4,100 |
|---|---|---|
| Witness | 75 (60 to 98) | 134 (124 to 142) |
| Residuals | 115 (104 to 129) | 219 (208 to 238) |
| Commitment | 146 (132 to 164) | 259 (224 to 296) |
| Projections | 25 (20 to 37) | 75 (56 to 83) |
| Polynomials | 126 (80 to 146) | 237 (172 to 293) |
| All, with the openings | 495 (416 to 553) | 925 (854 to 1,041) |

That is less than the header hash and the round key take together, so nothing was tuned further.
