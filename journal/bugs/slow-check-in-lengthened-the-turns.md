# A slow check-in made a round with turns exceed ten minutes

**Found by** a run of the simulator with 40,000 meters, which took 662 s.

**Cause.** Turns fill the upload window and a twelfth more, however long check-in has taken. It had taken 150 s.

**Fix.** While turns are pending, the window is what ten minutes leave after the earlier phases, the twelfth and 30 s for the later phases. It is at least half of the schedule's, so that an outage
before the uploads does not end the round. Meters learn it with the key or a probe, and late turns withdraw uncharged. Receipts that keep arriving still extend the phase, since a charge cannot be refunded.

**Test.** `TestSlowCheckInShortensTheTurns`. The run of 40,000 meters was not repeated.

**Cost.** With a window of 8 minutes, each second beyond 50 s before the uploads is taken from the turns.
