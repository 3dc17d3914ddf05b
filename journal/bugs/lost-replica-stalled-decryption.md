# A replica that died after the review stalled the decryption

**Found by** an independent tester of the shares outside the log. No release has this bug.

**How it showed.** Thirty members that prefer one follower reviewed late, and that follower was killed just after the 70th acceptance. When 35 other members dropped out after the uploads,
the remaining 65 endorsed the manifest, and the round waited with 35 gate shares and 500 charged meters. It was published with 30 dropouts, and with 35 if the follower kept running.

**Cause.** The review ended at 70 acceptances, while the other members' shares were only in the replicas' memory. Honest members then tolerated 31 losses instead of 40.

**Fix.** Only 79 acceptances end the review at once, because 40 losses leave 39 of them. From 70 on, it ends when the other shares are in the log. A replica that dies before
that restarts the review, before any charge. The same case is now published with 35 and with 40 dropouts.

**Cost.** A review waits for nine more acceptances, or for the log. With all members on four shared cores, it took 1.5 to 2.0 s instead of 1.5 to 1.8, in six rounds each.
With 30 absent members it took 5.9 s instead of 2.7 on loopback, 12.6 instead of 7.1 with servers on 100 Mbit/s, and 41 s in both builds
on 30 Mbit/s. Those are single rounds of 500 meters on a busy machine. Logging those shares no longer competes with the uploads.

**Test.** `TestFixedDealsSurviveTheLossOfUnloggedSharesAndFortyMembers`.
