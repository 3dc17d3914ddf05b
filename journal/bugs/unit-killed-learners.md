# The meter's unit killed learners with a JIT compiler

**Finder.** An independent reviewer. A Node.js learner passed `check-learner` in a shell, and ended with `SIGTRAP` under `MemoryDenyWriteExecute=yes`. The meter would have
been charged for zeros in every round.

**Cause.** A learner inherits every restriction of the unit, which had been chosen for a Go program.

**Fix.** The unit drops the restrictions that break ordinary programs: `MemoryDenyWriteExecute=`, `SystemCallArchitectures=`, `PrivateDevices=` and `ProtectClock=`, which
implies a list of devices. It permits `AF_UNIX` and `AF_NETLINK`, makes `/home` read-only instead of invisible, and lets a filtered call fail instead of killing the caller.

A trial run on invented readings before the first check-in would catch every broken installation. It was rejected, because a learner is promised one start per round, and one that
rightly refuses such readings would stay out for good.

**Cost.** A meter without a learner is less confined too. It still has no capability, cannot set the clock, and writes only its state directory.

**Test.** `TestMeterUnitPermitsOrdinaryLearners` reads the unit. The changed unit has passed `systemd-analyze verify`, and has not run under systemd.
