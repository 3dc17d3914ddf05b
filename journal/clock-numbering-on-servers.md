# Versions from the clock, and what a restart must wait for

## Problem

Versions were a counter in the coordinator's state. If majorities of the coordinator and of a shard returned with old disks, the counter went back with them.
The cluster could then run a round again, and publish it without the receipts of its first run. Only the meters could tell, so every roster and every task
waited 60 to 150 s for them after any reboot. That wait had a timer in each shard replica, another in the coordinator's leader, and a file beside the witness.
Ten known issues remained in which it was skipped, cut short or endless, or in which a version was reused.

## Design

The leader gives every publication a second that a majority of the coordinator's clocks has reached. A new round then has no earlier run, and needs no wait.
Only the version that a restarted majority finds on its disks is in doubt. [The architecture](../docs/architecture.md#versions-and-restarts) lists what happens to it.

| Change | What it gains alone |
|---|---|
| Numbers from the clock | No version is reused. The wait for `shard-0` before each publication, the skipped versions and the refusal of tasks that were signed before a loss go. A loss of both majorities needs no new task |
| Renumbering a doubtful version | Rosters and first rounds wait 0 s instead of 60 to 150 s |
| Retaining receipts without a leader | Elections neither hide a receipt nor extend the wait |
| Receipts of past rounds as evidence | A rollback that only meters know of halts training, although the new version is above theirs |

A publication now waits for up to a second, and a replaced round uses a draw.

## Options

These were argued, and only the chosen ones were built.

**Whose clock.** The leader's own clock is the simplest. But one that is a year ahead would publish a version that no meter accepts and no later one exceeds.
The leader therefore takes the time that a majority has reached, from the status polls that it sends anyway.

**Skew after a restart.** The forgotten versions came from some majority, and the replicas that answer now may be slower. A fixed wait for a permitted skew
costs every reboot that time, and is wrong beyond it. Instead, the leader treats each silent replica as arbitrarily far ahead, and waits until the highest time that any
majority could have reached. That takes under a second if all answer. With one replica down, it takes the difference of the other two clocks.

**Where the wait is timed.** The first plan kept a timer in the coordinator's leader, and excluded the shard's outages. Each election restarts such a timer, and short
outages can still cover every attempt of a meter. Requiring an uninterrupted span fixes the second problem and worsens the first. Both go if a replica
accepts receipts while it has no leader: the process's uptime is then the whole condition. It also spares the wait when only one of the two groups has restarted.

**What counts as a restart.** Counting the processes that have started since the publication would replace a committee in every rolling restart. A restarted replica
therefore adopts the leader's knowledge that the version is sound. That is safe, because a later loss needs a majority to stop after that moment.

**Skipped numbers.** The coordinator could send the shards each range that it skips, but a shard may miss a directive. A shard instead archives every round whose uploads it has opened,
even without a receipt, and answers that any other round is unknown.

**Commands.** A new form of each of the publishing commands would have doubled them. One command now wraps them and sets the version, so released logs replay unchanged.

## What failed

The first version treated a presented receipt as forged if it was over an hour ahead of the majority's time, and asked for a new task. Seed 14 of
`TestSimulationWithRollbacksAndSkewedClocks` reached that with a true receipt, one slow clock and one absent replica. The bound is now the highest possible time of a majority.
After that, 20,000 seeds with 278,182 rollbacks passed.

A shard first counted only receipts from its own first version of a task on. A task file that was published again, on a rebuilt cluster or on disks from an earlier task,
therefore hid its forgotten rounds and reopened their draws. Receipts now count from the task's start. The coordinator also skipped only the draw of the first presented
receipt, although other meters may have used later ones. It now skips all that were available, which delays the first round after such a loss by up to one draw interval.

## What remains

**Restored clocks or memory.** A majority whose clocks go back with its disks, or whose processes resume from a memory image, is in a state that it has legitimately been in before.
No rule on the servers can act differently the second time. Meters still refuse versions and draws that they have seen, and present their receipts.

**The receipt of an absent meter.** Both majorities return with disks from a round's uploads, and no holder of a lost receipt connects during the wait.
The round is then published without those updates. [Every server sees the same](bugs/loss-in-both-groups.md) as after a power cut in which those meters dropped out
before uploading, so each candidate fix also applies to that case:

| Candidate | Why it is no fix |
|---|---|
| Refuse the round, or wait for the whole roster | A roster of 40,000 always has a dropout. Every power cut during the uploads would discard all receipted updates, for which homes have paid budget that is never refunded. That turns a fault that must be tolerated into a certain loss |
| Compare the time on the disks with the clock | An old disk and a long outage show the same gap |
| Let other meters carry a signed count of receipts | They learn it only after the receipt is issued, so the last receipts stay uncovered |

One fix exists, which was [built later](checkpoints-on-key-holders.md): issue a receipt only after 41 of the 100 key holders have durably stored a checkpoint that covers it, and let them refuse to endorse a manifest
that does not extend their checkpoint. Every quorum of 60 includes one of them, and a round needs that quorum anyway, so a power cut with dropouts still ends in a result.
That would also cover the receipts after restored memory. But each receipt would wait for a round trip and an fsync on 41 meters, and none would be issued while 60 key holders are unreachable.
It needs a new message, a new field in the key holder's state, and key holders that poll throughout the uploads.

The case is narrower than before, because older disks no longer reach it. It also no longer stays unnoticed: when the meter returns within the task, it presents its receipt, and `status` reports the loss.
