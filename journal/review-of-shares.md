# Review of the shares outside the log

An independent tester ran [that change](shares-outside-the-log.md) on the real servers, with three replicas and 500 meters. The load generator held chosen members' requests, so that each fault met a known step.

| Test | Count | Result |
|---|---|---|
| One, two or all replicas of the coordinator are killed, paused, cut off, disconnected from each other or powered off, in nine steps from the first shares to the decryption. Thirty members are lost after the certificate, and in four rounds a dealer cheats | 26 faults | Every meter in a roster got a receipt, and its round was published. A majority's restart before the uploads cost a retry without a charge. Only a cheating dealer was listed |
| An upgrade from 39375743 in each of those steps, with that release's meters, and 30 or 35 lost members | 9 | The same. Late members got their shares from the old state |
| A replica is replaced in the deal, review and certify phases | 3 | Published, as was each next round |
| A follower dies just after the review, with 30 late members and 30 to 40 lost ones | 6 | [One stall](bugs/lost-replica-stalled-decryption.md), now fixed |
| Servers on 30 or 100 Mbit/s, with up to 30 absent members | 6 | [One needless restart of the review](bugs/lagging-replica-restarted-the-review.md), now fixed |
| Stolen key holders repeat their transfers | 1 | [A stall before any charge](bugs/repeated-transfers-blocked-further-dealers.md), now fixed |

The bounds on memory, the erasure of shares and the record of the training's end were only read. Five replicas were not tried.

## The slow review after a degradation

A leader with 10 Mbit/s toward the meters held the review for 87 s, when a follower had been degraded just before the round. Three rules combine:

1. The degraded follower has no meters in that round, and a comparison needs 16. It therefore never suspects the leader, also after it has returned, and one suspicion is no majority.
   A slow link to the meters would not displace it anyway, because stolen keys can fake that evidence.
2. The leader then serves about half of the members, so the review cannot reach its target without it.
3. No probe crosses that bottleneck, so all those downloads share it and end together. That is the open bug `BottleneckOfTheMetersLimitsNoDownload`.

It takes two faulty replicas of three, and delays a round that then completes. It was left as it is.
