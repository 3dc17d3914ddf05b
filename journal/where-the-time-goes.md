# Where the time goes

## Questions

Since the [last runs on separate machines](round-on-separate-machines.md), the uploads are sealed on the roster, and transfers pass windows that follow the link. Both were only measured on one machine, where the simulated meters
take four fifths of the cores and no packet crosses a network. Three servers of 8 cores have to answer:

1. Where does the reference round spend its time, and who is last in each phase?
2. Does it complete when each server has 1,000, 300 or 100 Mbit/s, and do the windows slow an unlimited network?
3. What does each later change gain there, against 39375743 on the same machines?

The simulated meters need about 600 s of processor time. Twelve load machines would take 6 s of a round that should last 10, so there are 24.

## Method

[tools/cluster/run-round](../tools/cluster/run-round) runs `reference.toml`, and kills the machine of the coordinator's leader at half of the receipts. Every machine has 8 virtual cores, and its packets pass a single-threaded tunnel on those cores.
Each machine's counters in `/proc` were sampled five times a second, and a patched driver wrote out every meter's times. The product is unpatched. Every total below was exact.

**The limit** is the time in which plain TCP moves the meters' 9.3 GB through the three servers, plus the delay of the second half of the uploads, which two servers carry.

## Before the changes

These servers had Zen 4 cores, and took 1.43 GB/s together, so their limit is 6.5 + 1.1 = **7.6 s**. That probe later proved too pessimistic, so the true limit is lower. Commit e744b39b took **25.7 and 22.8 s**, and 17.1 s without the kill. Commit 39375743 took 25.4 s.
The servers used 185 to 201 s of processor time, which is 7.7 s or more on 24 cores.

Times are seconds from the opening, in the run of 22.8 s. Percentages are of the servers' core time until 90% of the meters had finished, and in the uploads of the two survivors. Sending is the kernel's and the tunnel's work, which includes page faults.

| Phase | Start | 50% | 90% | Last | Closed | Computing | Kernel, with sending | Disk | Withheld by the host | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| Check-in | 0 | 2.0 | 4.0 | 4.4 | 4.9 | 22 to 33 | 26 to 32 | 1 to 2 | 10 to 22 | 12 to 37 |
| Key generation | 4.9 | | | | 6.3 | | | | | |
| Uploads | 6.3 | 13.8 | 18.1 | 20.9 | 21.8 | 44 to 51 | 22 to 24 | 1 | 4 to 19 | 12 to 22 |
| Seal to result | 21.8 | | | | 22.8 | | | | | |

From its last byte to its receipt, a meter waited 1.1 s typically and 3.3 s at the 99th percentile. From its first request, it took 13.8 and 19.6 s. The load machines idled for 59 to 69% of both phases, and a meter waited 0.01 s for its own, so they are not what is measured.

- **The last check-ins waited for the slowest server.** Two servers idled from 3 s on, while the third still had a queue. The last 4,000 answers came in one burst.
- **The uploads are busy.** Verifying proofs has 32% of the servers' samples, the kernel 25%, of which page faults are 10, and TLS handshakes 10%.
- **The kill costs 4 s.** Receipts almost stop for 1.5 s. Afterwards one survivor twice ran dry for a second, while meters waited for return times or at the other.
- **The last receipts are waits, not slow machines.** They are spread over all load processes, and their meters had 3 to 6 connections. The last 0.1% take another second, and restart the stall.

| At the limits, one run each | Round, s | Check-in; uploads, s | The links' limit, s | What went wrong |
|---|---|---|---|---|
| 1,000 Mbit/s per server, one killed | 40.5 | 6; 31 | 23 | One survivor's link idled for 8 s |
| 300 Mbit/s | 126 | 26; 97 | 68 | **The shard's leader was degraded for its saturated link,** so two links carried all uploads |
| 100 Mbit/s | 349 | 108; 222 | 203 | **An election and lagging followers** in a check-in whose bundles need 35 s |
| `fleet.toml`, one server killed for 30 s | 134 | 26; 107 | | The restarted server took 20 s to get its share, and the seal took 5 s |
| The same with 1,000 Mbit/s | 245 | 32; 210 | 200 | |

In all five, at least 99.9% of the eligible meters got a receipt.

## After the changes

These servers had Zen 5 cores. My probe of plain TCP, with many flows, got only 1.13 GB/s, while the round itself took up to 0.55 GB/s at one server. The limit therefore uses the 2.27 GB/s that such servers have reached before: 4.1 + 0.7 = **4.8 s**.

The hosts were busy. A first run took 23.1 s with a server that lost 46% of its time, so I chose the three least starved of 27 machines as servers. Before that I had given up a set of Zen 4 machines, on which
the nearly final code took 22.0 to 23.4 s with starved servers. With 18 load machines, starved ones made the tail: the last 1% of the meters waited up to 8 s for their own cores. The second series therefore has 41, and that wait stayed below 0.3 s.

| Alternating runs, in order | 39375743 | 9f1151e3 | Ratio of the medians | Required; goal |
|---|---|---|---|---|
| Round with 18 load machines, s | 19.2; 15.7; 21.0 | 15.3; 15.9; 16.9 | 0.83 | 0.85; 10 s |
| Round with 41, s | 20.6; 17.0; 17.1 | 19.9; 13.5; 14.5 | 0.85 | |
| Median of all six, s | 18.2 | 15.6 | **0.86** | |
| Server CPU with 18, s | 142; 128; 145 | 126; 114; 118 | **0.83** | 0.8; 2.5 ms per receipt |
| Server CPU with 41, s | 155; 135; 137 | 141; 121; 118 | **0.88** | |
| Wait for a receipt, 99th percentile, with 18, s | 2.2; 2.1; 2.7 | 2.7; 2.1; 2.2 | | |
| The same with 41, s | 5.1; 2.5; 2.4 | 3.8; 3.8; 3.7 | **Worse** | |
| Silent dropouts, with 18, s | 25.5; 23.0; 22.1 | 39.4; 39.5; 39.9 | **1.72** | 1.0; 15 s |
| Dropouts of 14%, s | | 56.9 | | |

In the run of 19.9 s, one server lost 65% of its time during check-in. The release cut off 0.9% of the eligible meters in one silent run, and the new commit at most 0.1% in any.
This is the run of 14.5 s:

| Phase | Start | 50% | 90% | Last | Closed | Computing | Kernel, with sending | Disk | Withheld by the host | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| Check-in | 0 | 1.4 | 2.7 | 2.9 | 3.2 | 25 to 29 | 33 to 38 | 1 to 2 | 0 to 6 | 31 to 41 |
| Key generation | 3.2 | | | | 3.7 | | | | | |
| Uploads | 3.7 | 9.0 | 11.5 | 13.2 | 14.1 | 41 to 43 | 28 to 29 | 1 | 1 | 28 |
| Seal to result | 14.1 | | | | 14.5 | | | | | |

From its last byte to its receipt, a meter waited 1.8 s typically and 3.7 s at the 99th percentile. From its first request, it took 9.0 and 11.9 s. The last check-ins are the end of the meters' spread.
The last tenth of the receipts went to meters that had changed their replica, and the last 40 came up to a second after all others.

| Single runs on other machines | Commit | Round, s | Before, s | Remarks |
|---|---|---|---|---|
| Reference, Zen 3 | 499b9dfe | 17.6; 18.7 | 25.7 for 39375743 | Server CPU 184 and 196 s against 273 |
| Reference, Zen 4 | ad3618af | 23.1 | 17.7 for 39375743 | A load machine lost 69% of its time |
| The same, with a server at a third of its speed | ad3618af | 40 to 57 | | [An open bug](bugs/starved-server.md). It spoiled the comparison of huge pages, whose one fair pair used 162 s of CPU with them and 183 without |
| `fleet.toml`, Zen 4 | ceaddb51 | 106.5 | 161.5 for 39375743, a ratio of 0.66 | Check-in 25 s against 52; server CPU 1,157 s against 1,594 |
| `million.toml`, Zen 4 | ceaddb51 | 358 | | Check-in 86 s; 4.7 ms per receipt |
| 1,000 Mbit/s, one server killed | 39a25a62 | 33.8 | 40.5 | |
| 300 Mbit/s | 9f1151e3 | 87.4 | 126 | No election, no degraded member |
| 100 Mbit/s | 39a25a62 | 267 | 349 | Likewise |
| `first_contact.toml` with 1,000 Mbit/s, one killed | 39a25a62 | 242 | | 0.3% missed check-in. **The coordinator's leader was degraded** for its link to the meters during the uploads |

Each change's own gain is in its entry: [evidence per meter](evidence-per-meter.md), [check-in's tail](check-in-tail.md), [failover](failover-under-load.md), [the verifier](shared-moments.md), [huge pages](huge-pages.md),
[shares outside the log](shares-outside-the-log.md) and [the windows' floor](goodput-floor.md). Those were measured on one machine, and not apart on separate servers.

## What stands in the way

The best runs take three times the limit, not twice.

1. **Processor time.** 118 s are 4.9 s on 24 cores, the tunnel takes another tenth of every core, and a third of the cores is gone for half of the uploads. Proofs are a third of the servers' samples, and the rest is flat.
   The checks of one proof share nothing with another's, so verifying in batches needs another protocol.
2. **Check-in cannot overlap with the uploads,** and its 2.7 s are the meters' spread. A first round has no feedback before a meter's first packet. The servers wait for a third of that time, so a higher rate could save 0.5 to 0.9 s.
3. **The uploads still wait for 28% of the servers' time.** Two seconds after they open, 19,000 have started and 1,800 have a receipt. I did not find where those wait. The tunnel drops packets from about 500 MB/s on, and
   the window of uncommitted uploads was doubled without a measured gain. Both are suspects for the longer wait for a receipt.
4. **The last 0.1% and the stall take 2 s.** Sealing sooner would cut off meters that are still coming.
5. **Silent dropouts look like an outage,** so [no rule](evidence-per-meter.md#the-lower-bound-with-silent-dropouts) that keeps 4% through an absence of 12 s meets that goal. But these runs sealed 21 s after the last upload, where commit 499b9dfe had taken 13 s.
   The later rule that restarts the silent meters' time when others return was [the cause in smaller runs](bugs/silent-meters-expired-before-the-last-upload.md), and the promise needs that wait.
