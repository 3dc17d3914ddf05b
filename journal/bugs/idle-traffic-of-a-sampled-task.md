# An idle meter of a sampled task uses 9 MB a month (open)

A developer found this while settling a contradiction in the documents: the manual promises under 1 MB a month while no round can open, and no test had a sampled task.

## How it shows

In 30 days of a pause in virtual time, with a draw every five minutes, a meter uses 3.2 MB at a `sample_fraction` of 0.001, and 9.2 MB at 0.04. Without sampling it uses 0.18 MB.

## Cause

`waitForSample` does not know of the pause. The meter refreshes 860 times a month, at 3.6 KB each, and stays connected for the whole interval of each draw that samples it.

## Options

| Option | Result |
|---|---|
| Cheaper refreshes | The promise leaves 1.1 KB for each, which is less than a resumed TLS connection with one request. |
| Skip the own draws during a pause | It leaves 3 MB, and the first rounds after `resume` would lack their sample. |
| Let the coordinator hold the request, as for a meter without a task | It would meet the promise. But the coordinator cannot hold a million connections, so most meters would sleep for three hours, and the first round after `resume` or a new task would have to wait for them. That changes the protocol and breaks the documented wait of an hour. |

## Attempts

Each was a change of the meter alone, measured with the bug's test at a `sample_fraction` of 0.04.

| Change | MB | The meter learns of `resume` or a new task |
|---|---|---|
| None | 9.14 | Within an hour, and it is awake for its draws |
| No wakes for draws | 2.88 | Within an hour |
| That, and a refresh every three hours | 0.85 | Within three hours |
| A held request at its shard, as without sampling | 0.19 | At once, or within three hours if the shard is short of connections |

## Why it needs a new wire version

Only the last two meet the promise, and both let a meter be away for three hours. Shards that are short of connections are the normal case, because tasks are sampled for fleets that they cannot hold.
But the hour is part of wire version 5: every coordinator of that version, including those of release 39375743, opens a new task's first round after `policy.MaxRefreshDelay`, and a resumed task's at its next draw.
With the longer sleep, about a third of the sample would have woken after an hour. Such rounds lack their roster, and three failures halt training. No message tells a meter that its coordinator will wait longer, or a coordinator
which meters sleep longer, so both sides must change under one version.

None was kept. `TestKnownIssuePausedMeterOfASampledTaskExceedsOneMegabyte` shows the bug.
