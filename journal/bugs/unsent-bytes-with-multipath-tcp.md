# The limit on unsent bytes had no effect with Multipath TCP

**Finder.** An independent model that tested the rounds. The send queue of a stalled client held up to 2.8 MB instead of 64 KiB.

**Cause.** Go listens with Multipath TCP if the kernel offers it. The plain TCP connections that such a listener accepts do not inherit its
`TCP_NOTSENT_LOWAT`.

**Fix.** Servers listen with plain TCP. No client of this project dials with Multipath TCP.

**Test.** `TestAcceptedConnectionInheritsTheLimitOnUnsentBytes`, which fails without the fix on a kernel with Multipath TCP.
