# A lost majority

## Problem

Raft keeps a receipted update only while at most a minority of a shard loses its disk. Beyond that the
rejoin rule restarted the group from the best remaining log, without a word. An independent check saw a
round published without 203 receipted updates. `TestLostMajority` reproduces that with real processes:
the third replica is killed after 150 receipts, the other two commit 100 more, and then lose their disks.

| Fault, on the released code | Result |
| --- | --- |
| Two empty disks; two old disks; each with and without a reboot | Published with 500 updates while 600 homes held a receipt |
| All three disks bootstrapped again; a loss in check-in; a loss after the seal | The round was still waiting after a minute, with no hint of the cause |
| The coordinator restored to a round that it had published | It waited for uploads to a round that the shards had left |

The updates cannot be recovered. The aim is that such a round is refused, and that no tolerated fault is.

## Options

The first five were rejected by analysis.

| Option | Flaw |
| --- | --- |
| The leader remembers the highest receipt count | A new leader forgets it, a lagging replica looks like a fall, and the count can rise past its old value |
| The coordinator commits the shard's log position | Terms and indexes are used again after all replicas have fallen back |
| A hash chain over the receipts | The shard must store their order, which released snapshots lack, and it cannot say how many are missing |
| Refuse whenever a majority runs the rejoin rule | It closes the last gap, but refuses a round at every power cut |
| Issue a receipt only once the coordinator has its checkpoint | It closes the gap too, but adds a poll and a commit to every receipt, and stops uploads while the coordinator is down |
| **Replicas that know of their loss record it in the log** | Blind to an old disk on a rebooted machine |
| **The coordinator commits a bitmap of receipts over the roster** | Blind to receipts since the last poll |
| **The coordinator compares the shards' directives with its own** | Only for losses of the coordinator |

The fifth was [adopted later](receipt-after-checkpoint.md). The three chosen ones are combined, since each covers what another cannot see. docs/operations.md states
what is left. The bitmap needs no new shard state, because the roster is stored in order of arrival, and has
one bit per meter. A checkpoint replaces its predecessor only after the shard has confirmed, behind a read
barrier, that it still has all of that one. `status` shows the checkpoint's count, so every receipt that an
operator has seen counted is covered.

## Details that mattered

- **The knowledge must survive a restart.** An empty disk is no longer empty after its first start, and the
  witness is deleted then. A marker file keeps the fact until the loss is in the log.
- **Every member must know before the group commits again.** Otherwise the intact replica, which may have
  fallen back to before the seal, could issue receipts for a finished round. The rejoin rule already needs
  every member, so one more pass of queries carries the news.
- **A coordinator cannot refuse in `Apply`.** Refusing round *r* publishes version *r* + 1 with the old
  models, and the lost log may have published other models under that version. It asks the shards first,
  and continues two versions after their last.

## Wrong guesses

The replica simulation now fails if a loss is reported within the fault model. Its default 300 seeds passed
with two false alarms in the code.

| Seeds run | False alarm | Fix |
| --- | --- | --- |
| 2,500 (seed 605) | At a first boot, a slow member combined old reports of freshly bootstrapped members with a new report that had entries | The entries must be in the pass before |
| 12,000 (seed 4034 and three more) | A replacement starts empty. It was promoted before it had recovered, and counted with one real loss as a majority | A learner has never counted toward a quorum, so it drops the marker |

A seed loses its meaning with every change of the code, so both cases are now scripted scenarios.

## What a second check found

**Kinds of loss were counted separately.** One empty and one bootstrapped disk were a majority of neither kind, and the
round was published with 500 of 600 receipted updates. I had kept them apart because a member that has never completed its
first rejoin looked like one that was bootstrapped again, so their plain union would turn a slow first start and one real loss
into an alarm. The ambiguity is now removed: a new group holds no election until every member has durably left the bootstrap
term. That costs one write and a repeated query, once. A member that finds itself bootstrapped beside entries also writes the
marker, since its rejoin overwrites the term that proves its loss. The simulation runs all nine pairs of kinds.

**I had thought of a loss only as something missing.** A shard that fell back to before the seal lacked nothing in the
checkpoint, and issued 30 more receipts: `status` counted 600, and 570 were published. The checkpoint now has the shard's
phase, so a closed roster and a sealed set of receipts may not grow either.

| When the shard falls back | What happens |
| --- | --- |
| Before the coordinator has a sealed checkpoint | The new receipts are in the sum. A sum that was fetched earlier differs from the checkpoint and is fetched again |
| From then until the publication | The round is refused. The coordinator asks every shard once more before it publishes, so it now waits for a shard that is down |
| After that last check | The result stands. The coordinator keeps each shard's count of the last published round, and reports a difference |

The last case could be prevented if a shard refused uploads after every reboot of a majority until the coordinator confirmed its
phase. That stops uploads under a tolerated fault, to protect against one that is not, and a rollback of memory would escape it.

**Included, but without a receipt.** In one run with three of five disks lost, a round was published with 400 updates while 348
homes held a receipt. Six repetitions did not show it again. By the code, a shard gives a final refusal for an included upload only in a round
that its loss has marked, so those homes had most likely lost their responses with the killed replicas and asked again after the
loss. The shard is right to sign nothing then: a record in the surviving log may never have been committed in the lost one.

## The coordinator's own loss

The first version treated the coordinator like a shard and refused the open round. That was a wrong answer: a test restored the coordinator's disks from
the upload phase of a round that it had then published, and the history called that round refused. The older models also got a higher version, and training went on from them.

The forgotten rounds now have the outcome `unknown`, and training halts. Two refinements were considered and not built. A round that no shard has sealed cannot have
been published, so it could still be called refused, but that trusts the shards' state in a fault that has just destroyed the coordinator's. The shards also hold the newer
models in their directive, but not the optimizer's state, so only a backup can restore training.

The effect is a new command, because stored logs must keep replaying the old one. `receipt verify` now says that a round had no result only if the history says so.

An independent test then found the same wrong answer by another path. With copies older than the share lifetime, the new leader abandoned the round as expired
before it had asked any shard. Relabeling the outcome afterwards would not have been enough, because the abandonment also gives the old models a version that
the lost state had used. A leader now ends no round, by timeout, expiry, replacement or an operator's request, before one shard has passed a comparison in its term. Waiting for
all shards was rejected, since a dead shard would then make a round impossible to abandon.
