# The time of a close showed the next sampled draw

**Finder.** An independent tester of the privacy promises. The delay from the last response to the close had a rank correlation of 0.8 with the meter's wake time.

**Cause.** The meter evaluated its VRF up to the first draw that samples it, and only then closed the connection.

**Fix.** While it is connected, it evaluates only the draws for which it would stay awake. It closes the connection before it searches further. The TypeScript client leaves the close to
the server, so it evaluates every draw before its refresh.

**Cost.** One repeated evaluation per sleep in Go. In TypeScript, up to 11 evaluations at the default interval.

**Tests.** `TestConnectionClosesBeforeTheSearchForTheNextDraw`, and `sample.test.ts`.
