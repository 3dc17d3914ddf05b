# Credentials, certificates and enrollment

Times are from a shared AMD EPYC virtual machine under other load, so compare only within one table.

## Two formats under one root

A round certificate carries 60 credentials to every meter, so their size counts. A fixed-layout credential
has 138 bytes; an Ed25519 X.509 certificate with a single key has 334. Meters therefore get credentials,
and X.509 is used only where TLS needs it. One key signs both. That is safe because everything else that
it signs is a 32-byte labelled digest, and no certificate body is that short.

## Handshake bytes

Both directions of one TLS 1.3 handshake, each change by itself:

| Configuration | Bytes |
|---|---|
| **X25519, leaf certificate only** | 993 |
| The server also sends the root | 1,320 |
| Go's default key exchange, X25519MLKEM768 | 3,313 |

The hybrid exchange would add 1% to a meter's traffic per connection. It protects recorded traffic, which
holds only what a breached server is assumed to see anyway.

## Batch verification

Shards verify records one way and range verifiers another. With the standard library's cofactorless check
for single signatures, a meter could craft one that only one of the two accepts, and block a round. All
verification therefore follows ZIP 215. That accepts keys of small order, for which anyone can sign, so
enrollment refuses them.

A batch took 37 µs per signature against 76 µs singly. The library allocates 4 KB per signature, 32 MB
for a range of 8,192, which is too much for a home gateway. In a separate run, three times each:

| Signatures per multiscalar multiplication | µs per signature |
|---|---|
| 16 | 32 to 39 |
| **64** | 26 to 27 |
| 512 | 25 to 29 |
| 8,192 | 35 to 37 |

Larger is not faster, so `identity.Batch` verifies in chunks of 64, in constant memory.

Half of a range's signatures are the authority's, and the batch verifier of `ed25519consensus` decodes and
multiplies that key once for each. `identity.Batch` now forms the batch equation itself, on
`filippo.io/edwards25519`, with one term per distinct key. A fuzz test compares it with single verification
by `ed25519consensus`. Five alternating runs of `go test -run '^$' -bench Verify -cpu 1 ./internal/protocol/identity`:

| Verifier | µs per signature |
|---|---|
| Single | 74 (67 to 78) |
| The library's batch | 35 (33 to 36) |
| **One term per key** | 26 (25 to 27) |

`curve25519-voi`, which has AVX2 code, took 45 µs singly, 27 µs in batches of 64 and 20 µs in batches of
1,024, with distinct keys. It was not adopted: its latest version is an untagged commit of September 2023.

## Enrollment state

Enrolling 300,000 meters takes 13 to 15 s of CPU, for a signature and two point decompressions each, which
run on all cores: 7.6 to 8.1 s on 2 and 3.3 to 4.0 s on 6. The record of enrollments is 22 MB, so it is
rewritten atomically as a whole, and no database or log recovery is needed.

The record is written before the credentials. In the other order, a crash would leave valid credentials
that the duplicate check does not know. Lost output is recoverable, since Ed25519 is deterministic.

The task file could have served as the authority's own state. But an operator who moves it to a USB stick
would restart the sequence and the budget epoch at 1 and drop all revocations. The state is a separate
file, and its absence is an error.
