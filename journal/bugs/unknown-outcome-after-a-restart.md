# A round without a result after a restart is unknown

## Problem

A round is published, and both majorities return with older disks from that round. Its key holders have erased their shares, so it timed out and was
reported as abandoned. If the shard's disks were the older ones, it was reported as refused. Training then continued with the older models under a higher version.

## Options

These were argued, not measured.

| Option | Result |
|---|---|
| Count a presented receipt that the checkpoint lacks as a loss of the coordinator | Built first. It misses disks that hold every receipt. It remains, because it proves that the coordinator has lost state, which `status` reports |
| Take a meter's later version as evidence | Bundles are not signed, so one stolen meter could claim a loss. It also fails while those meters are absent |
| Report every round as unknown that a restarted majority inherits from its uploads on, and that ends without a result | Chosen. It needs no evidence and no stored state, because the leader already knows whether a majority has observed the version throughout |

Training halts, because only the operator knows whether disks were restored. A round that completes after a power cut is unaffected.
The cost is an `operator resume` after an outage that outlasts the share lifetime, or after any other failure of the inherited round.
A shard that has run throughout could often prove that nothing was published. That exception is not built.

## Disks from before the uploads

The first fix exempted a round before its uploads, because any receipt of it proves the loss later. If no meter presented one, the history said that its
key holders were replaced, and the spent epsilon left it out, although it may have been published. It is now unknown in every phase, and counts as spent.
It is still retried without a halt, since a halt would follow every power cut during check-in.

Disks from before a round's start leave no round to describe. The history makes no claim about it, and `receipt verify` calls its outcome unknown.
Charging the recorded spending for every draw that a restart could hide would add at least eight uploads at each reboot, so `status` states that figure
as the recorded one, next to the bound that needs no record.

## The duration of a round

A round's final commit can take minutes, so a second command records its end. `status` could at first list the round in between, with a duration that then changed.
It now commits that command before it answers. The command first added to the last phase whatever the phases lacked of the wall clock's span, which included outages and
clock jumps: a test's phase of 22 s became 3,500 s. It now carries the last phase's duration by the monotonic clock. The time before a leader's restart is in no phase.
