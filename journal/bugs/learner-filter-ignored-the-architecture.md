# The learner's filter ignored the architecture

**Finder.** An independent reviewer. An i386 learner of an amd64 meter left its process group. By the tables, an ARMv7 meter denied `close` and `writev` to an arm64 learner.

**Cause.** The seccomp filter compared system call numbers without `seccomp_data.arch`.

**Fix.** It selects the numbers by that field, for x86-64, x32, i386, arm64 and ARMv7. That costs up to ten more filter instructions per call.

**Test.** `TestFilterDeniesOnlyGroupChangesInEveryABI` interprets the filter. Only the x86 variants have run on a kernel.
