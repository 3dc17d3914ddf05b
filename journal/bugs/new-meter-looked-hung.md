# A new meter with a high ID looked hung

**Found by** an independent tester that reviewed [the delay by ID](new-meters-dialed-at-once.md) on real processes.

**How it showed.** In the quick start, a meter with the ID 1,199,999 logged nothing about its wait of 100 s. `meter status` reported `no_models`, and referred to that log for a cause such as a wrong `--server`.
The meter missed all three rounds, while one with the ID 20,000 had three receipts. Its piped rows reached the history within 8 s, and SIGTERM ended another such meter in 7 ms.

**Cause.** The delay before the first connection was never reported. That also held for a meter with a stored task, whose delay reaches 200 s.

**Fix.** The meter logs a delay of 2 s or more. The delay itself stays, because the missed rounds are uncharged, and a saturated network also harms charged meters.

**Test.** `TestNewMeterLogsTheDelayOfItsFirstConnection` runs the program. `TestMeterWithoutATaskDialsAfterADelayByItsID` now also checks that a stored task ends the delay by ID.

**Cost.** One log line per start.
