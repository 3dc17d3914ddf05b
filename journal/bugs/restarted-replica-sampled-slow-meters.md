# A restarted replica was degraded for its slow meters

**Found by** an independent tester of the storage, as a lead, and then shown on the real programs.

**How it showed.** A shard of five replicas had 5,000 meters, of which 7.5% had uplinks of 20 kbit/s. After the fast ones had finished, two replicas were restarted 5 s apart. The first was degraded 10 s later for
"its link to the meters", and reset its connections. Every meter still got its receipt. With 1,500 meters, too few moved to it for a comparison.

**Cause.** The other replicas' samples held the whole round's meters, of which most had finished. Its own held only those that the second restart had sent to it, which were all in a transfer.

**Fix.** A replica that first serves during a round reports no sample of that round. One repetition of that run degraded none.

**Cost.** Until the next round, that replica's link to the meters is not judged, and it judges no other's. In a group of three, that cause then degrades no member. The probes of the other causes continue.

**Test.** `TestReplicaThatStartsDuringARoundHasNoLinkSampleOfIt`.
