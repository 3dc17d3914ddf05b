# A download in small parts measured no rate

**Found by** a tester of the core, and repeated by another.

**How it showed.** On a segment of 250 kbit/s, congestion cut the bundle of 18.7 KB into parts of at most 16 KiB for 65 of 145 meters. None of the segment's meters took a turn.

**Cause.** Only a single response of over 16 KiB measured the link. Without a rate, the estimate of a transfer is zero, so the meters on the worst links counted as fast.
The round key, whose rate decides the charge, had the same flaw.

**Fix.** When a part is too small, the rate is that of all parts so far. It includes each part's wait for its timeout, and excludes the time between the attempts, so that an outage does not make a fast link look slow.
In the same run, 12 meters now take a turn. The others still measure too high a rate, because their timeouts [spread the downloads](../../docs/known-issues.md#absent-meters).

**Cost.** A fast meter whose small download is interrupted silently now includes that timeout in its rate, as one with a large download already did.

**Test.** `TestDownloadInSmallPartsMeasuresItsRate` in `internal/protocol/client` fails without the fix.
