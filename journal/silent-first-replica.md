# A silent replica used up an operator's timeout

An independent model that tested the operator's tools paused coordinator 1, and `operator pause --timeout 5s` failed, because one attempt may take 5 s.
The read before each change now gets only its replica's share of the remaining time. Test: `TestSilentFirstReplicaDoesNotUseUpTheDeadline`.

An attempt with a 390 KB backup may take 54 s, which exceeded the default timeout. With `--restore` the default is now 10 minutes. That has no test.
