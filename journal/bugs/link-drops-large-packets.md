# A link that dropped large packets stopped the rounds

**Finder.** An independent model that checked histories under faults. It dropped packets above 1,400 bytes between the coordinator's leader and a shard's leader. No meter could check in,
and `status` showed healthy replicas.

**Cause.** [Only the status poll chose a path](../failed-link.md), and it fits into one packet. The directive, which has the task and the models, timed out on that path forever, and its errors were discarded.

**Fix.** After a request has timed out on a path, requests to that replica avoid the path for a minute, and take the one whose last failure is oldest. That covers directives, checkpoints, tickets,
rosters, sums and faults, and also a slow or lossy link. `status` adds the error of a directive that has failed for 2 s to what the round waits for.

**Rejected.** Padding the poll would find only one kind of fault, and cost bytes 20 times a second. Hedging each request would repeat the proposal of each slow directive.

**Cost.** While the fault lasts, one request a minute takes 2 s longer. A replica that is merely slow for 2 s is asked through a relay for up to a minute.

**Tests.** `TestRoundCompletesDespiteALinkThatDropsLargePackets` and `TestPathSelectorAvoidsFailedPaths`. With the original packet filter, the check-in phase took 3.4 s.
