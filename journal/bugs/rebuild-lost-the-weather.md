# A rebuilt cluster merged two groups

**Found by** a tester of the operator's tools, as a lead, and shown by an independent reviewer. The manual had only gained a warning.

**How it showed.** 400 homes with a flat load and 400 with heat pumps had a slot each. After a rebuild, a restore and the daily forecast, all 800 trained one slot. Two rounds after all weather was back, they still did.

**Cause.** One value of a signature is the response to cold, which is 0 without a year's weather. The backup had the centroids, but not the weather that they depend on.

**Fix.** A backup has the published weather, and a restore queues the days that the cluster lacks. The same run then kept both groups. A flag in the last byte of version 4 marks the weather, so existing backups of that version still open.
An earlier release's backup has none. If its groups' responses differ by 0.3, the distance between kinds of home, `operator task --restore` demands 30 days of weather, or `--allow-no-weather`.

| Option | Verdict, on paper |
|---|---|
| Refuse `operator resume` without weather | The daily job publishes some, and a restore needs no resume unless training is paused |
| Meters ignore that value without weather | Groups that differ only in it still merge |
| A second file beside the backup | The two would be copied and replaced separately |

**Cost.** A backup grows by 1.6 KB. A restore brings back days that `--replace` has deleted since the backup. An earlier release's backup with closer groups is not refused.

**Tests.** `TestRestoreAddsTheWeatherThatTheClusterLacks`, `TestGroupsThatDifferInTheColdAreNotRestoredWithoutWeather` and `TestWeatherThatPrecedesTheFirstTaskCanBeRead`.
