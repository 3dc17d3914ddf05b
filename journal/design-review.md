# Design review

A language model that wrote none of the code reviewed it against the project's style rules. It is not a human
review or an audit. It read nearly all non-test code of the servers, the meter, the protocol, the commands, the
replica's core, the readers and the learner, and the simulator's driver. The cryptographic packages, the checker,
`evaluate`, the load generator and the TypeScript client got only mechanical checks: repeated lines, unused
exports, imports and wording.

## Three changes that needed an independent check

| Change | Verdict |
| --- | --- |
| The revoked meter in `TestMaintenanceKeepsTotalsExact` is stopped after its check-in | Slightly less strict: it asserted the server's refusal, but no longer that the meter reports it. Both are asserted now. The wait that it avoids is a key holder's, not a verifier's. |
| A log segment counts by its last entry, and releases those before it | Safe, by the argument below. |
| The admission window and interim responses | No race, and every window slot is freed. It had three other defects; see the next section. |

An entry replaces the log from its index on. So if a segment's last entry is at or below the compaction index, every
live entry above that index is in a later segment. The term and the vote are in every trailer, the newest trailer is
synced before anything is released, and its segment is never released. The snapshot is durable before the write that
releases. A removed segment that reappears after a power loss either continues the batch sequence or leaves a gap,
which discards its entries.

## Bugs

| Bug | How it was found | Fix |
| --- | --- | --- |
| A follower whose fsync hung still answered heartbeats and meters. Its proposals never applied, and the interim responses kept their senders from failing over. In a test, 198 of 600 meters were still waiting after 60 s. | Asking what ends a signaled request | A follower stops serving once its disk has stored no committed entry for 3 s. The same test then takes 10 s. |
| A record that replaced a meter's previous one left the old window slot taken for 0.5 s, so one meter could fill the window. | Reading | Removing a transfer frees its slot. |
| The coordinator's simulation failed from its first seed. It faked the dealers' timeout through a clock that the driver had stopped reading. | Running the package's tests after moving a file | The harness ages the arrival tracker. Its assertions and seeds are unchanged. |

The first idea for the stalled disk was to stop the interim responses when the applied index stands still. That frees
only the meters with a request in the log. Those that poll the announcement get a valid, old answer forever, with or
without interim responses. The fix therefore went into the replica's definition of serving. It watches the disk and not
`Apply`, because a slow state machine already has its own backpressure. A follower whose every fsync takes more than 3 s
now serves only in between.

## Structure

| Finding | Change |
| --- | --- |
| `operator` imported the local test cluster, and with it the server and the authority, for one retry loop | `control.Retry` |
| Four copies of a cancellable sleep | `ctxtime.Sleep` |
| Three TOML readers, each with its own byte order mark and error positions | `tomlfile` |
| Two CSV header searches. Only one accepted title rows, semicolons and tabs | `csvfile`; weather files gain those |
| Five JSON encoders, two table writers and two copies of the connection flags in the commands | `cli/output.go`, `cli/public_connection.go` |
| Some commands dialed a layout's listen addresses, which may be wildcards, and others its advertised ones | All use the advertised ones |
| Seven files with two jobs | Routing, the driver's commands, cursors, port allocation, Green Button blocks, the timestamp scanner and daily weather summaries have their own |
| Code that only its own tests called, or nothing: a participation count, a profile parser, a mean load, one encoding | Removed |
| The package table omitted nine packages and had `evaluate` below packages that it imports | Rewritten, and compared with `go list` |
| The manual misstated the connection limit, the default maximum roster and when more dealers are asked. It omitted the range size check and the invitation of a deal | Corrected |

## Left as it is

- **The coordinator's driver reads the clock and calls the shards itself.** The replicated state and the arrival tracker
  are free of I/O, but the simulation has to imitate `decide`, which is how the third bug arose. Passing in the time and
  the shards' answers would let it run the real function. That was too large a change for the round's timing logic.
- **A slot is a plain `int`, and an update a plain slice,** where the style rules ask for their own types. The import
  test enforces the same boundary by package.
- **Accessors such as `ClipNorm()` have no verb,** as is usual in Go, and many private methods are a verb whose noun is the
  receiver. Only four misleading names were changed.
- **Short repetitions:** the two services' log handles, the gzip check in two readers, and SplitMix64 in `rotation` and
  `history`, where each defines a separate format. The commands' `Code` and `Apply` methods share a shape but no logic.
- **`readings` keeps its own header search,** since its columns are not known in advance, and **the meter its own
  credentials reader,** since a file with one row and no header is valid there.
- **`synthetic.WriteCSV`** has only test callers, in two packages.
- **`localcluster` also writes the files of real deployments** (`cluster init`), which its name does not suggest.
