# Showing operators what the cluster is doing

## Problem

A round can wait on any of a dozen things: meters, key holders, a shard's majority, the operator. From outside they all
look like a hang. The servers are also blind by design, so the usual per-client counters are not allowed, and even "privacy
spent" is something that no server knows.

## One report, three views

The coordinator's driver already produced a sentence for what it is waiting for, because it has to decide that anyway.
`overview.Report` adds what follows from the status (a state, the required count beside each response count, a privacy
bound, the lattice parameters). `status`, `/metrics` and the dashboard only format it, so they cannot disagree.

| Question | Options | Choice |
|---|---|---|
| Who exports the cluster's metrics? | Every coordinator replica, or the leader | The leader. Three copies would triple each alert, and a missing series then means "no leader". Rules aggregate with `max`, and a promtool test shows that a timer survives a change of leader |
| How does a follower get the status? | Try the replicas in turn, or ask all at once | All at once. In turn, a paused first replica costs the 5 s attempt timeout, which is all the time that `status` has |
| How is the waiting reason alerted on? | As a label, or as a state and a phase age | State and age. The sentence contains counts, so each scrape would create a series |
| Privacy spent | A ledger per home on the servers, or a bound | A bound: every round of the task that had a roster, capped at the participation limit. A ledger would be state for offline meters, and only the meter's own is trusted anyway |
| Dashboard | A chart library and JSON polling, or HTML and SVG from the server | The server, with a 3 s refresh. No script means a content security policy without `script-src`, and no second toolchain. The price is no zoom and no tooltips |
| The operations port is taken | Exit, or log and retry | Retry. Losing a replica to a monitoring port is the worse failure, and `up == 0` reports it |

Only the chosen options were built.

## Cost

Meters run the same binary. Stripped amd64 builds just before and after adding the Prometheus client and `html/template`,
three runs each of an idle command:

| | Binary | Resident | Of which anonymous |
|---|---|---|---|
| Before | 16.53 MB | 13,008 to 13,088 KiB | 2,772 to 2,852 KiB |
| After | 17.50 MB | 14,360 to 14,584 KiB | 3,056 to 3,280 KiB |

That is 1.4 MiB of a meter's 32. The template is parsed on first use for that reason. A separate meter binary would recover
it, and the servers' share too; one binary was kept for its simpler packaging.

## What running the manual found

The manual's procedures were run with 720 real `meter` processes and 9 to 12 servers on one machine, on 8 shared cores. A rolling
restart of three "machines" inside one round took 0.8, 4.7 and 3.8 s per step until `operator wait` returned, and all 696
meters on the roster got receipts. Replacing an idle shard's replica took 0.4 s.

- A server that is started before `--bootstrap` creates a log file, and bootstrap then refuses the directory. The refusal is
  right, since that is also what a replica looks like after losing its disk. The manual now says to empty it.
- Right after a restore, `status` said "epsilon 0.00 spent". True for the new task, and misleading, because budgets carry over.
  It now says that earlier tasks are not included.
- A replica without a leader was labelled "recovering" although it had lost nothing. It is now "unready", as at `/readyz`.
- With three hosts on one machine, all replicas of a group had the same default operations port. Nothing failed, but the retry
  logged 183 identical errors in two minutes. It now logs once.
- Only 696 of 720 meters got on a roster whose maximum was 720: each shard admits an equal share of the maximum, and the hash
  is not that even. It matters only when `max_roster_size` is within a few percent of the meters online.

Three hazards came from reading the coordinator, and the commands guard against them:

- It treats its current task as a repeated request, so `--restore` with that task would have reported success and restored nothing.
- Registering a shard under an existing name replaces its members. One mistyped `group` would have displaced a live shard, so
  that needs `--replace`.
- The leader's view of a replica is up to a poll old. A rolling restart that trusted it could see the replica from before its
  restart and stop the next one. `operator wait` asks each replica itself.

One end-to-end test hung in 4 of 6 runs after passing twice. It waited for a revoked meter to return before starting the
others, but a meter whose check-in is refused still waits to serve if sortition drew it. `status` on the hung cluster showed
0 check-ins at once. The test now asserts the server's refusal itself and stops that meter.
