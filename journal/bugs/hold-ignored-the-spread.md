# The hold after an outage ignored the fleet's spread

**Found by** a review of the load path.

**How it showed.** In a test of the client with the spread of a large fleet, meters returned up to 29 s after an outage of 20 s, and the hold was 7 s.

**Cause.** The coordinator had its own copy of the meter's backoff, which had since gained a delay that grows with the spread.

**Fix.** The client exports the bound, and the hold uses it. A meter that is not charged can still return later if the outage was silent, and then misses the round at no cost.

**Test.** `TestHoldCoversTheBackoffOfALargeFleet`.

**Cost.** A long outage holds a phase for up to 1.5 spreads more, which is two minutes for a million meters on one shard.
