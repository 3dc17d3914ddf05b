# A sum of 21 s can time out repeatedly

**Finder.** An independent model that tested the fixes of the core limited the links from a shard so that a sum took 21 s, within the limit of 30 s.
The seals took 50 s and 223 s, with six timeouts.

**Cause.** The second computation fetches the sum again. Probably, uncanceled and relayed transfers of earlier attempts share the links with it.
This was not isolated on real processes.

**Fix.** None. Canceling the transfers would close the slower replicas' connections in every healthy round.

**Test.** `TestKnownIssueUncanceledTransferDelaysTheNextFetch` shows on a modeled link that an uncanceled transfer makes such a sum time out.
