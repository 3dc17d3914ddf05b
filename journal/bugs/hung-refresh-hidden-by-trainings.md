# Trainings kept a worker with a hung refresh from being replaced

**Finder.** An independent model that tested the clients gave the lead, from reading the code. A test with a worker that answers only trainings reproduced it.

**Cause.** Any response reset the running time after which a worker counts as hung. Trainings run beside the refresh, and ten minutes of refresh windows take ten hours.
With more frequent rounds, the forecast stayed frozen and the meter trained on old readings.

**Fix.** Only a response to a refresh resets that time. A training's window does not add to it if the response arrives.

**Cost.** A refresh that needs over ten minutes of running time is now also ended during a series of rounds, as it was between them.

**Test.** `TestWorkerThatAnswersOnlyTrainingsIsReplaced`.
