# With `--rounds`, the exit time depends on the last forecast

An independent model that tested the clients found it by reading the code. It was shown on the windows alone, and not on the real programs.

**Cause.** The meter closes its connection, lets the worker finish the last forecast, and exits after a whole number of windows of 0.6 s. That number depends on the size of the readings file and on whether a forecast is possible.
No request follows, but a script that starts the meter again at once shows the number to a server, if it exceeds one.

**Fix.** The last window has the fixed length `--last-forecast-time`, 5 s by default, and a slower gateway logs that it needs more. These options were rejected.

| Option | Why not |
|---|---|
| Exit after one window | A slow gateway ends without the forecast of the last models |
| Always exit after the timeout of ten minutes | Every run with `--rounds` takes ten minutes longer |
| Save the time, and send nothing until ten minutes after the last forecast began | Every second run waits that long, and misses its rounds |

A meter that runs without `--rounds`, as the systemd unit does, is not affected.

**Test.** `TestExitTimeDoesNotDependOnTheLastForecast`.
