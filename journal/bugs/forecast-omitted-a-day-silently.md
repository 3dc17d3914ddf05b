# The forecast omitted a day, and `meter status` listed no problem

An independent model that tested the clients found this. When readings resumed after 30 days, the file had only tomorrow. Each day is forecast from the weeks before it, so today had no
input. A number without any input would be a guess, so the day stays out, and `meter status` now names it under `forecast_failed`. `TestDayWithoutHistoryIsReported` shows it.
