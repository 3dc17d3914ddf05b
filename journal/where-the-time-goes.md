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

These servers had Zen 4 cores, and took 1.43 GB/s together, so their limit is 6.5 + 1.1 = **7.6 s**. Commit e744b39b took **25.7 and 22.8 s**, and 17.1 s without the kill. Commit 39375743 took 25.4 s.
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
