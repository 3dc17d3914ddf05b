# Closed connections counted as sleeping meters

**Finder.** An independent model that tested the rounds. When 40 of 590 meters restarted just before `operator resume`, the round waited 55 s for them
although all were connected. After a pilot it waited 121 s without any fault. The delay grows with the pause, up to three hours.

**Cause.** After a long hold, a meter counted as sleeping until its next request on the same connection.

**Fix.** The count also ends when the client closes the connection, or has reset it before the answer. A reset that only follows the answer still
counts, because a router that has dropped the connection sends one too. A meter that lost power looks the same, so the planner stops waiting once the
minimum roster is back and no meter has returned for 2 minutes. That can cost one abandoned round, before any charge. The rule is off after a failed
round, so it cannot halt the training.

**Test.** `TestMeterThatClosesItsConnectionIsNotSleeping` and `TestOpeningStopsWaitingForMetersThatDoNotReturn`.
