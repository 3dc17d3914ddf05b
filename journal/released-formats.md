# Pinning the released formats

## The problem

Each type describes its format once, in a `Code` method that serves both directions. Swapping two of its
lines changes the encoder and the decoder together, so every round trip still passes. Swapping two command
kinds, two snapshot fields and two ledger fields passed `go test -short`. After an upgrade, the ledger swap
would exchange a home's spent and lifetime budget.

## Options

| Option | Result |
|---|---|
| Decode the old bytes, encode them again and compare | Not built. It has the round trip's blindness to fields of equal size, and fails on every legitimate migration. |
| Expected values as Go literals | Not built. A coordinator's state has about 1,000 fields worth comparing, and literals are edited along with the types. |
| A golden dump of the whole decoded value | Not built. Every new field would need a regenerated dump, and a regenerated dump pins nothing. |
| `PATH = VALUE` lines from the release, looked up by reflection | Chosen. New fields are ignored, and a removed field fails. A rename is declared in the test, so the files never change. |

## Size

Three real rounds with 900 meters wrote a 337 MB coordinator log, nearly all of it deals, and 63 and 72 MB
shard logs. All of it is random, so compression does not help. The coordinator's commands never interpret
deals, gates or decryption shares, so those are truncated to 12 bytes each: the log is then 0.7 MB. A shard
adds ciphertexts, so they must stay whole, and its log keeps 4 of them. The servers' real directories needed no
trimming, because a replica takes a snapshot when a round ends: all 9 compress to 0.6 MB.

The cost is that no fixture holds a whole deal or decryption share. Those live for one round only.

## Mutations

A script swapped every pair of adjacent one-line coding statements in the 34 files that define stored values,
and every pair of adjacent command kinds: 241 mutants, each run against the fixture tests of the nearest packages.

| Fixtures | Survivors | Of these, in a stored format |
|---|---|---|
| Three real rounds, a complaint, a halt and queued changes | 21 | 5 |
| With a fourth log part, and the optimizer and receipt mutants run against one more package | 16 | 0 |

The wrong guess was that real rounds give distinct values. In a healthy round the roster count equals the
receipt count, and a small fleet has as many ranges as shards, so those two swaps survived. The fourth part
sets them apart. The other three were caught by fixture tests that the first run had not selected. The last 16
are in messages that are never stored and in inputs of hashes.

## Histories

`check` of wire version 2 read a history of the release without complaint, and reported violations of
`receipts`, `requests` and `quorum` that had not occurred: it did not recognize the `/v1/` routes. Checking old
histories would mean keeping the old routes and message formats in the checker, for a record that `simulate`
can make again. The history's version now rises with the wire version, and an old history is refused.

## The calendar

Server certificates last 365 days. One test parses them under the simulated clock of `testing/synctest`. The
cluster test renews them first, as an operator would. The root lasts until 2056.

## The second release

The generator of the first release applied to `80f7871` with one change, since complaints had become a command of their own. A healthy
run leaves most fields of the version 2 snapshots empty, so added commands fill them with distinct values: losses of a shard and of
the coordinator, a pending loss, faults of each kind, a dispute, and gaps in a shard's archive. The set takes 5.5 MB.

Wire version 3 followed. Raising the version used to mean editing 30 route constants, so routes now leave it out, and one
constant adds it. The harder direction was a new client against a released server, which answers an unknown path with a plain 404. For an
upload, 404 is final and means that the meter is not in the roster. Clients therefore recognize the default text of Go's router, and treat
it as a replica that is unavailable until its upgrade.
