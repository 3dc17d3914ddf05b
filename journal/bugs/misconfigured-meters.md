# Misconfigured meters stay out of rounds

**Problem.** With local timestamps and no `--time-zone`, or with `--readings /dev/stdin`, every home was charged for an empty update. But servers see who takes part, so the rule must not depend on the readings.

The options were argued, and only the last is in the product.

| Option | Result |
|---|---|
| Stay out until a load succeeds | Leaks: an ambiguous solar column keeps out exactly the homes with solar |
| Stay out if the load's error is about the settings | Leaks: under a fleet-wide mistake, a channel's error hides the zone's, and exactly those homes take part. The duration of a load also depends on the file's size |
| Stay out whenever a check fails | Shows each outage of the logger, and wastes the stored history |
| A separate check of the path and the first timestamps, whose first success is stored | Chosen. It runs before any other work of a window |

**Limit.** A missing unit, an unknown value column and several meters in one file still cost an empty update. Each can be caused by one extra channel, such as a heat pump's,
so no rule can keep those meters out without showing that channel. A meter that declares sparse channels passes at once: its logger may create the file with the home's first
activity, whose time servers saw when such a meter stayed out until then.

**Tests.** `TestSettingsErrorDoesNotDependOnChannelsOrValues` varies the channels and values. `TestMeterCommandCarriesOnAndReports` runs both mistakes against a cluster.
The reader's test helper requires the check to accept every file that it reads.
