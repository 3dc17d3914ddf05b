# Check-in closed on a gap of one second

**Found by** simulations with a starved load machine.

**How it showed.** Rosters had as few as a third of 2,500 online meters.

**Cause.** Meters that had not connected, or had timed out, were taken for offline, although the last roster or their open connections showed them.

**Fix.** The stall must last 10 s for each percent beyond 3% that is known to be missing, up to 20 s. It permits the same rate of arrivals, because a fixed count would let
ordinary churn hold the check-in of a fleet that has shrunk for its whole window. Bundle requests were no usable evidence, since meters that stay out or repeat requests make them too.

**Test.** `TestCheckInWaitsForMetersThatAreKnownToBeMissing`. The starved simulation was not repeated.

**Cost.** A round whose roster is 5% below the last one waits 20 s. In a task's first round, nothing is known of a meter that has not connected, and only the minimum roster protects it.
