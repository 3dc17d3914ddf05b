# A hung worker was never replaced

A model found this during development. The meter replaced only a worker that had exited, so one that hung cost every later update and forecast.

A worker is now replaced after 10 minutes of running time without a response. A load that needs longer never ends. `TestHungWorkerIsReplaced` shows it.
