# Late faults shorten the reserve for the decryption

**Finder.** An independent model that read the closing rules. The planner shows it, and it was not run with real processes.

**Cause.** Each new leader, and [each outage of a shard](stale-reserve-closed-uploads.md), sets the reserve to half of the time that then remains. Six faults leave 1.5 s of a round of 200 s.

**Fix.** None. A lower bound would again close the uploads before the meters can return from the last outage. As the reserve approaches zero, the uploads close by the rules that preceded it.

**Test.** `TestKnownIssueLateFaultsShortenTheDecryptionTime`.

**Cost.** Such a round can time out after the meters are charged.
