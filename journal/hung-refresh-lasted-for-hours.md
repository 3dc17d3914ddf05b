# A hung refresh froze the forecast for hours

**Finder.** An independent model that tested the clients.

**How it showed.** A `read` of the readings file blocked, on a FIFO that stood in for a stuck mount. The path was a regular file again after 40 s.
After 22 minutes the forecast was still the old one, the log had no line, and `meter status` exited with 0.

**Cause.** The watchdog counted only the worker's running time, 0.5 s in each window. Its 10 minutes took 10 hours at the default interval.

**Fix.** A worker is also replaced once a refresh has been pending for 10 minutes, stopped time included. Elapsed time alone would replace a slow gateway's
worker again and again before it could finish. So the worker must also have run for 5 s, and for four times its longest refresh. A replacement that has finished
none gets four times what its predecessor had. The decision, the kill and the report happen inside a refresh window, whose start and length are unchanged,
so they give a server nothing to time.

**Test.** `TestOverdueRefreshReplacesWorker` got `ErrUnfinished` without the fix. `TestResponseEndsPendingRefresh` checks that a response resets the timer.

**Cost.** A worker whose first refresh needs over 10 s at the default interval is replaced up to three times, with `worker_failed`, before it gets enough time.
If the file stays blocked, the replacement has no readings and the meter uploads zeros, which now starts after 10 minutes instead of hours.
With an interval above a minute, the replacement takes about ten windows.
