# A round outlasted the lease during an outage

**Found by** a second independent tester of the operator's tools.

**How it showed.** A round opened shortly before the expiry, and an outage of 60 s delayed its key. 171 meters were charged, the others refused the expired task, and the round was refused.

**Cause.** The opening reserved only the two windows, which exclude outages.

**Fix.** It reserves seven eighths of `share_lifetime`, at which the uploads close whatever the faults.

**Test.** `TestNoRoundOpensWithoutUsableLease`.

**Cost.** By default no round opens in a lease's last 105 minutes, instead of 9.
