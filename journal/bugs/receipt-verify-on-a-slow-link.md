# `receipt verify` failed on a slow downlink

**Finder.** An independent model that tested the operator's tools. At 24 kbit/s the command failed after 11 s, where it had passed in 8 s before the
[fix for silent replicas](receipt-verify-silent-replicas.md).

**Cause.** That fix started another download every 0.5 s even if the first progressed, and ended each after 10 s.

**Fix.** The next replica is asked once all transfers have [stalled](upload-cut-off-at-its-share.md) for 1 s, or after 10 s, so that a replica that sends slowly on purpose
blocks nobody. The 10 s limit only the retries: an attempt ends by the client's timeout for inactivity, or after ten minutes. The command now also passes at 16 kbit/s.

**Cost.** A replica that is down costs 1 s per request instead of 0.5 s. A retransmission can look like a stall, and a second download then shares the link: the first case
took 15 s. If no replica of a group answers properly, one that keeps sending delays the error by ten minutes.

**Tests.** `TestSlowDownloadIsNotRepeatedAtOtherReplicas`, `TestSlowDownloadOutlastsTheRequestTimeout` and `TestTricklingReplicaDoesNotBlockTheOthers`.
`TestRetriesEndAtTheRequestTimeout` and `TestTricklingServerDelaysTheAnnouncementOnlyByTheRequestTimeout` cover the two uses of the 10 s that remain. Each takes ten virtual minutes without its limit.
