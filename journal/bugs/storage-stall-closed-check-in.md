# A stall of a shard's storage closed check-in

**Finder.** An independent model that tested the system gave the lead. In the reproduction, 900 meters arrived over 54 s, and one sync on each replica of the shard took 20 s.
Check-in closed with 813 meters. Two earlier attempts, in which all meters arrived within 3 s, lost none.

**Cause.** The shard still served, so its constant roster count looked like the end of the arrivals.

**Fix.** A replica counts a check-in as deferred once it has waited 1 s for its commit, and for 3 s after that commit has failed. The same case closed with all 900 meters.

**Rejected.** The first attempt counted requests, before their signatures were checked. One stolen meter could then have counted many times. Now only a valid check-in
that the roster lacks and would accept counts, once per meter and replica.

**Cost.** A replica keeps each batch of check-ins for 3 s longer. As with other deferrals, a phase that has enough meters stops waiting after a stall of 132 s, or at its window.

**Tests.** `TestCheckInThatWaitsForStorageCountsAsDeferred` and `TestRepeatedOrForgedCheckInsAddNoDeferrals`.
