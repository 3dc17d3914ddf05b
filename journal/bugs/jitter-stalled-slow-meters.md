# Jitter between the sites stalled slow meters

**Found by** an independent tester of the link's windows, before their release.

**How it showed.** Half of 600 meters had 100 kbit/s, and no server had a rate limit. The sites were 20 ms apart, with up to 70 ms of jitter each way. After 99 s of uploads, 393 meters had a receipt.
Without the windows, the uploads took 16 s. With 10 ms of jitter and 5% loss between the sites, they took 53 s instead of 16.

**Cause.** The probes reported congestion that no transfer had caused, so each replica's limit stayed at one transfer, which is 100 kbit/s for such a meter.

**Fix.** A window admits uploads and downloads at 10 Mbit/s even beyond its limit. That is a tenth of the smallest supported link. The two cases now take 22 and 20 s.
A higher minimum limit would not do, because a few fast transfers fill a narrow link, and slow ones need hundreds.

**Test.** `TestLastingCongestionAdmitsTheMinimumRate`.

**Cost.** The windows no longer protect a link below 10 Mbit/s. At 40 Mbit/s, one run each took 49 s behind queues of 100 and of 15 ms, and 72 s with the fleet on 100 kbit/s, which is no slower than [before](../link-congestion.md).
A large shard is still slowed, which remains a known issue.
