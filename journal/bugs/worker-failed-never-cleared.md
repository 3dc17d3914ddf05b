# `worker_failed` stayed after the worker had recovered

An independent model that tested the clients found this. It killed a worker whose readings took several windows to load, and `meter status` still reported the failure after
four new forecasts. Only a refresh that ended within its own window cleared the problem, and later responses were discarded.

The next refresh now returns the result of such a response. Its buffer has a fixed size, so the meter's memory still does not depend on the readings.
`TestRefreshThatOutlastsItsCallIsReportedByTheNext` shows it.
