# The deadline of a deferred check-in hid an outage

**Finder.** `TestMeterRecoversFromFalseDirectory`, after the check-in was limited to an hour from its round's time.

**Cause.** That deadline also ended the retries during an outage, and the round then counted as merely missed. The meter skipped its search for other addresses, and reported no unreachable servers.

**Fix.** If an attempt has found no replica, that error outlasts the deadline. The deadline's own test had answered with a refusal that has no return time, which is an outage; it now answers with a deferral.

**Test.** `TestMeterRecoversFromFalseDirectory`, unchanged.
