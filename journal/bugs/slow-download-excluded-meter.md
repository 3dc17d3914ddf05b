# One slow download kept a meter out of every later round

Three independent models found this, which tested the clients, the round and privacy. After one round key had arrived at 600 bytes per second, all 600
meters of a one-slot pilot reported `slow_link` in every later round, and training halted.

## Cause

The client measures only responses above 16 KiB, and kept the last rate for good. A one-slot bundle has 4 KB, and a meter that stays out fetches no
round key, so nothing replaced the rate.

## Fix

The rate expires when the meter learns of the next round. Timeouts still use it, so that a slow link does not have to find its timeouts again. Fetching the round key
only to measure was rejected: it exists only after the check-in, so the meter would still miss one round on a good link.

## Test and cost

`TestSlowDownloadExcludesMeterFromOneRound`. Under a task with a small bundle, a meter whose link stays slow now checks in to every round and leaves after the round key, as it did in its first.
It is not charged, but it counts against the round's minimum upload fraction.
