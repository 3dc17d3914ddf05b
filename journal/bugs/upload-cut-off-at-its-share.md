# An upload was cut off although it progressed

**Finder.** An independent model that tested the operator's tools. At 512 kbit/s a restore uploads for 6.6 s, yet it failed with `--timeout 21s` and five replicas.

**Cause.** The [fix for a silent replica](silent-first-replica.md) gave each attempt a share of the remaining time until the response began. The client could not see an
upload's progress, so it took a slow upload for silence, and each retry started from the first byte with a smaller share.

**Fix.** Package `progress` holds the one rule: a transfer has stalled if its socket has neither delivered a byte nor had one acknowledged for the timeout. The client of
the peer listeners applies it to both directions. It replaces the timer that each read of the response restarted, which saw only whole TLS records of 16 KiB.

**Cost.** Each request has a goroutine that samples its socket ten times per timeout, so a stall is noticed up to a tenth later. A local tunnel that acknowledges bytes before it
has delivered them still hides an upload's progress, as does an operating system other than Linux. The allowance for a body at 64 kbit/s therefore stays.

**Tests.** `TestProgressingUploadOutlastsItsShareOfTheTimeout` and `TestBytesInTheSendBufferCountOnceTheyAreAcknowledged`.
