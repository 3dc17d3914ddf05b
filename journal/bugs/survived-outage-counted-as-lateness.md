# An outage that a connection survived counted as a slow link

**Finder.** An independent model that reviewed [the probe after interrupted uploads](silent-faults-kept-a-meter-out.md) on real processes.

**How it showed.** A meter with a round trip of 250 ms lost its packets for 2.5 s during two uploads in a row, and the fleet ended both phases meanwhile. It then had to stay out for a day, without a probe.
Without the outages it had a receipt in every round.

**Cause.** Only the silence before a connection's end counted as an interruption. TCP had recovered before the request's timeout, so each upload had the full weight of a slow link.

**Fix.** The time that the kernel has spent recovering from retransmission timeouts counts too, with the same threshold of 2 s. It does not depend on the readings, and does not change a measured rate.

| Link of the real meter | Before the fix | After it |
|---|---|---|
| Outages of 2.5 s | Out for a day after two uploads | A probe an hour after the fourth |
| 40 kbit/s with a queue of 2 s | Out for a day after two uploads | The same |

**Test.** `TestUploadWhoseConnectionSurvivesAnOutageCountsAsInterrupted` drops the packets of a real socket, and fails without the fix.

**Cost.** One `getsockopt` per request. A slow link with many timeouts can pay for four uploads instead of two, like one whose requests time out.

**Limit.** Kernels before Linux 6.7 do not report that time, and behave as before. `TestKnownIssueSurvivedOutageCountsAsASlowLinkOnOlderKernels` shows that with a connection that hides its descriptor.
A fix would poll the socket during every blocked read and write. It was not built, because no such kernel was available to test it.

**Not reproduced.** A stall of 8 s on one connection would count as a slow rate. With outages of 2 to 11 s at round trips of up to 250 ms, the meter stored no rate.
