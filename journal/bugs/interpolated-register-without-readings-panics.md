# An interpolated register without readings panics

**Finder.** An independent model that tested the reader. `readings inspect` panicked on a log with 10-second steps whose export was always `unavailable`. It is a regression since b7c98d8.

**Cause.** `resampleRegister` removes all samples, and `mayOmitIdleReadings` then indexes the last one.

**Fix.** `resampleRegister` returns if no sample is left.

**Test.** `TestInterpolatedRegisterWithoutReadingsIsIgnored` panics without the fix.

**Cost.** None.
