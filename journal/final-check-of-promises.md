# The check of every promise

## Question

Does the clients' record satisfy every promise after the fixes of this release, under load and with silent faults?

## Method

A tester who wrote none of the code ran the servers of commit 22169a61 as separate processes, beside CI runs on the same machine. The fleets were `stressfleet` and the simulator.

| Run | Rounds | Faults |
|---|---|---|
| A | Two of 40,000 meters, in 239 and 139 s | 30% of the key holders absent, 13 dishonest meters, a replica's replacement during a power cut of all servers, a frozen quorum, and a machine dead at peak |
| B | Two of 40,000 on two shards, in 97 and 120 s | Random silent faults |
| C | One of 40,000, in 131 s | The busiest server cut off at peak, and 30 key holders lost during decryption |
| D | Nine of 1,000 to 3,000, with captured traffic | Dishonest dealers, outages of the quorum, and a replacement in the coordinator during a power cut |

## Results

All totals were exact, thin groups were refused, no invalid upload got a receipt, versions rose, and rounds waited below the quorum. At most two honest meters of A and B were charged without a receipt.
Two scanners found no plaintext or key share in the disks and 3 GB of traffic of D, and both found a planted share. One of them [needed a fix](bugs/key-share-search-used-public-bytes.md) first.

Three trial runs on f9acc125 did not pass. In one, a rebooted shard waited for its dead member, as documented. In one, both fleet processes died during a SIGSTOP for an unknown reason, and its repetition passed.
The tester's own check of independence failed once, because `stressfleet` assigns groups by ID, and passed without resumed uploads, the replica's nonce and the meters on flapping links.

The check did not cover expired leases, replaced tasks, wrong clocks, restored disks, process memory or the program `blindcohort-meter`.
Real meters and servers of all five releases were upgraded to the same commit separately, and kept their data.
