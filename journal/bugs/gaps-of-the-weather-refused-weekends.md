# Single days without weather refused the weekends of complete histories

**Finder.** An independent model that reviewed [the refusal for seasonal weekends](short-histories-moved-accepted-days.md).

**How it showed.** In an encrypted run, 300 homes and 300 offices had complete histories, and the weather lacked every 23rd day, which `operator measure` accepts. `forecast` refused every weekend, and blamed missing readings.
Before that fix, it printed every day from the same backup.

**Cause.** Each day without weather counted as a part of a missing season, although such days favor none.

**Fix.** A gap of under a week between two days with weather does not count for the response to the weekday. It still counts for the response to the weather.

**Test.** `TestOnlyLongGapsOfTheWeatherRefuseWeekendsOfCompleteHistories` fails without the fix. It also shows that 15 consecutive days without weather still refuse those weekends.

**Cost.** None. A period of 340 days also still refuses the weekends of such offices.
