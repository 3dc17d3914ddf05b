# Verifying range records during the uploads

After the seal, everyone waited while verifiers downloaded and checked their ranges: 3 s of the reference round, and 8 to 28 s with
300,000 meters. A committed record never changes, so nearly all of that work can precede the seal.

## What the verifier remembers

| Option | Outcome |
|---|---|
| Fetch the whole range again after the seal, and skip the records that are in a cache | Not built. It doubles the download, which is the larger cost on a real link. A cache by meter ID would also let a server swap a record. |
| Ask for the records after a position in the order of their commits | Not built. A snapshot does not keep that order. |
| **Send a bitmap over the sorted roster, and fill each index once** | Chosen. The roster is closed, so any replica can answer. The bitmap has 1 KB. |

There is no cache to poison. The verifier adds each verified record to its sums at once, keeps the meter ID and two digests, and never accepts
a second entry for an index or a page under another certificate. It therefore attests to exactly the bytes that it verified, and a server could have shown
it the same bytes after the seal. For 8,192 meters it keeps 0.6 MB and one page, where it held the whole range twice.

A page has at most 512 entries. That bounds the verifier's memory, what a failed transfer loses, and what a client that does not read
holds on the server. It replaces the resumable download of one shared response.

## Who starts early

A verifier knows only its expected rank, so the number below a limit is about Poisson distributed. If 6% have left, a limit of 25 leaves 10% of the
ranges short of 18, and nearly every round of 37 ranges would wait for a verifier that starts from nothing. With 32 it is 0.7% of the ranges. The
others still start one by one after the seal, and a short attest phase now starts few of them.

A verifier polls once a second, or at a twentieth of the time so far, which is no longer than the stall that closes the uploads. With 37 ranges,
that is at most 1,200 requests a second for the whole cluster, each with one vote to verify.

## Result

`reference.toml` with 14,000 meters online, on one machine, one run each and before signatures were vectorized:

| | Attest phase, s | Server CPU, s | Load CPU, s | CPU per verifier, ms |
|---|---|---|---|---|
| After the seal | 1.13 | 138 | 330 | 473 |
| During the uploads | 0.09 | 133 | 318 | 476 |

The differences in CPU time are within the noise of a shared machine.
