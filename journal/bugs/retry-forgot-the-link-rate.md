# Slow meters joined every retry of a round

**Found by** an independent tester of the core.

**How it showed.** With 230 narrowband meters among 670, one abandoned round made every retry's roster 670. The slow meters withdrew at the round key, three rounds were refused, and training halted.

**Cause.** A rate counts for one round, and a retry's unchanged bundle was not downloaded. A missing rate counted as a sufficient one.

**Fix.** A meter without a rate downloads the bundle again, unless it has checked in to its last round without a turn and not withdrawn. That also covers a restart, and notices a link that has recovered.

**Test.** `TestRetryOfARoundHasTheSameVerdictOnTheLink`.

**Cost.** One more download of the bundle in a retry for the meters that stayed out, and at the first opening after a meter's restart.
