# Is the wire specification enough to write a client?

A meter vendor gets `docs/wire*` and `testdata/vectors/`, not the Go code. To test that this suffices, a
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

The client needs no NTT: Kronecker substitution makes each polynomial product one `BigInt` product.
