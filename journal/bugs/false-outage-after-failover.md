# A new leader reported a false outage

**Finder.** An independent model that tested the operator's tools. Just after a handover, `status` said that 1 of 3 replicas was serving, although two
were.

**Cause.** The leader served the status before its first polls had been answered.

**Fix.** In its first 2 s, a leader holds a status request while a group appears unavailable. A real outage at that time is reported up to 2 s later.

**Test.** `TestNewLeaderReportsNoOutageBeforeItsFirstPolls`.
