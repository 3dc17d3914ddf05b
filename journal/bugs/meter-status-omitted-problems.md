# `meter status` omitted real problems

An independent model that tested the clients found three cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| With late readings, today and tomorrow lacked weather, and no problem was listed | Only the day after the readings was checked | Every day of the forecast is checked | `TestProblemsAreReported` |
| After `home.json` was deleted, `readings_stale` disappeared for ten minutes | An unchanged report was not written again. The same held for `health.json` | A missing file is written in the next window | `TestDeletedReportIsWrittenAgain`, `TestDeletedHealthFileIsWrittenAgain` |
| A restart after a charged empty update lost `training_failed` | The result was only in memory until the next refresh | The meter writes `training.json` inside the training window | `TestFailedTrainingSurvivesRestartIfItWasCharged` |

Letting the worker save the result of the training was rejected, because a late or crashed worker cannot. Putting it into the ledger was rejected, because the ledger is written outside any window.
The new file is written after every training and without a sync, so it delays no request, and a power loss can still lose it.
