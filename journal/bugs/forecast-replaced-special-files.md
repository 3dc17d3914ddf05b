# The forecast replaced a device, a FIFO or a symbolic link

**Finder.** An independent model that tested the clients passed each of the three to `meter --forecast`. Each became a regular file, the link's target
kept its old content, and `meter status` reported no problem.

**Cause.** The worker renamed its temporary file over the path without checking the file type.

**Fix.** It replaces only a regular file, and otherwise reports `forecast_failed`. The meter keeps training. Following a link, as `operator backup` does,
was rejected: other programs share the forecast's directory, and a link there could make the running meter overwrite its keys, ledger or readings.
The `--output` flags of `authority` and `plan` already refuse an existing path.

**Test.** `TestForecastReplacesOnlyARegularFile`. Without the fix, the write succeeded for a FIFO and for a link.

**Cost.** `--forecast` must name a link's target instead of the link. Links among the parent directories still work.
