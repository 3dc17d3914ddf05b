# A restarted meter ignored `--server` for ten minutes

An independent model that tested the clients found this. After its shard was rebuilt elsewhere, a meter that was restarted with the new addresses fetched the task only after 623 s.
It starts from its stored directory, and returned to `--server` only after ten minutes of failures.

The first wait after a start now adds the configured servers after 30 s of failures. Starting from them was rejected: one that is silent would delay every meter that reboots during a round.
`TestRestartedMeterLeavesOutdatedDirectory` shows it. A running meter still takes ten minutes.
