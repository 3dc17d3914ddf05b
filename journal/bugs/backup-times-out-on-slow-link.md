# A backup could never finish on a slow link

**Finder.** An independent model that tested the operator's tools. At 384 kbit/s, `operator backup` timed out after 45 s, although the transfer takes
8 s.

**Cause.** Each attempt had 5 s for its whole body.

**Fix.** The 5 s now restart with each read of the response. A request's body adds its time at 64 kbit/s, because socket buffers hide its progress. A
replica that stalls during a large request is therefore left later.

**Test.** `TestOnlyAStalledTransferTimesOut`.
