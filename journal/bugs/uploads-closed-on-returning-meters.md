# Uploads closed on meters that were returning from their timeouts

**Finder.** Three reference rounds on separate machines gave receipts to 0.94 or 0.95 of the eligible meters. Two had hosts that were starved of CPU, and in one a server lost 10% of its packets.

**Wrong guess.** The loss was not the cause. With it alone, rounds of 4,000, 12,000 and 40,000 meters on one machine reached 0.9992 to 0.9999, and a repetition on separate machines 0.9996.
The report had no breakdown, so it now has `missed_counts` and `missed_counts_by_load`.

**Cause.** With 4,000 meters on twelve load processes, one of which ran for 8 of every 250 ms, the fraction was 0.947. All 198 missing meters were on that process, and 36 of them had been charged.
They had the round key and waited for a processor, so they timed out after 7 s. Nothing was pending, and the phase closed in the first second with receipts for under 0.3% of the roster.
A lossy leader can cause such a second while the slowest load machine is the only one left. That probably happened in the third round, whose report was not kept.

**Fix.** A timeout does not show that a meter has left while others return from theirs. A replica counts its silent open connections as pending, up to the number that would return in a minute at the rate of
the last 2 s. Each counts twice, because the meters of a killed replica have no connection. The same run then gave 1.0, and its uploads took 27.6 s instead of 11.8 s.

| Option | Why not |
|---|---|
| A longer timeout | Every round with silent dropouts would wait for it |
| A request from each computing meter every 4 s | It adds about 50,000 requests to the reference round, by estimate, and millions to the fleet's |
| Any return keeps all silent meters pending | One straggler would hold a round with 6% of silent dropouts |
| No limit by the silent connections | Every round whose last meters had timed out would idle for 2 s |

**Cost.** A round with silent dropouts stays open for 2 s after the last returns. With 4,000 meters on four cores, its uploads took 13.2, 13.4 and 14.5 s against 11.4, 12.2 and 12.7 s.
`field.toml` with 6,000 meters took 208.5 s against 203.7 s, in one run each. A load process that ran for only 15 ms a second still lost its meters (0.92), because hardly any returned.
The count is not authenticated, like that of the other uncharged meters, and has the same limit.

**Test.** `TestSilentMetersArePendingWhileOthersReturn`.
