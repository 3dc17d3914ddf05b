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

None was built. `TestKnownIssuePausedMeterOfASampledTaskExceedsOneMegabyte` shows the bug.
