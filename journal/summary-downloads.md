# Downloading rosters and sums once

## Problem

The leader fetched a whole sum from all three replicas, twice, inside its own step and within 30 s. Five bugs followed:
[a bound on the link's rate](bugs/sum-timed-out-on-a-slow-link.md), [transfers that competed with their own retries](bugs/uncanceled-transfer-delays-the-next-fetch.md),
[relays that looked silent](bugs/slow-relayed-sum-times-out.md), [a wait for a slow replica](bugs/slow-replica-delays-the-retry-of-a-fetch.md) and
[a status without a reason](bugs/status-omits-a-pending-fetch.md).

## Options

| Option | Verdict |
|---|---|
| A longer timeout | It moves the bound, and keeps six copies of each sum |
| A majority on the digest, then one request per 16 KiB | 31 round trips for 500 KB, which is 0.9 s at 30 ms. Not built |
| A majority on the digest, then one request, resumed after a stall | A path that trickles never stalls. Not built |
| The same, and further sources take half of the longest missing range at doubling intervals | Chosen. A healthy link needs one request, and no rate is estimated |

Relays now copy a response while it arrives. A refusal precedes the body, so their errors are unchanged, and a failure within the body truncates it.
The second computation asks for the digests again, and hashes the stored bytes again, so it still finds a fault of the leader's memory.

## Results

These are in virtual time, for 500 KB and both computations, from `TestSumIsTransferredOnceOverDegradedLinks` and `TestRelayStreamsASlowSum`. The new times are the tests' limits.

| Links | Before | After |
|---|---|---|
| Healthy | Six copies | One copy in one request |
| One sum takes over 30 s | Timeout | Under 105 s where one sum takes 100 s |
| One sum takes 21 s on each | 50 and 223 s on real processes | Under 10 s |
| One replica needs 21 s, and another restarts | 21 s for one computation | Under 1 s |
| A relay needs over 2 s | Timeout | Completes at 12.5 KB/s |

A healthy fetch costs one more round trip than before, and the second computation transfers only digests.
