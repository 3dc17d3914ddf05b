# Tasks form a chain

**Problem.** Servers and meters ordered tasks by two sequence numbers, which an older copy of the authority passes by signing. Its task could then raise the budget,
end a pilot or readmit an address. The same weakness had defeated [two fixes for the retired receipt key](bugs/retired-key-covered-recovered-tasks.md), and
[larger steps for restrictions](bugs/older-authority-copy-undid-restrictions.md) had leaked as much as the bug. Five tests of known issues showed these and the two related bugs below.

## Options for the link

| Option | Bytes per task | Result |
|---|---|---|
| The parent's digest | 32 | Rejected: operators sign several files between publications, and meters sleep through several |
| The flags of the signing command | 1 | Rejected: the copy raises nothing by its own knowledge, and a meter that missed a task would miss its flag |
| The last 256, with signing times | 28, and 40 each up to 10,268 | Built first, and replaced. So that no offline meter was stranded, a full list exempted older tasks, and an older copy filled its list by signing 256 files |
| The last 256, and all restricting ancestors | The same, and 32 per restriction | Rejected: the exemption stays, and privacy then depends on classifying every change, revocations and rotations included |
| Merkle proofs of ancestry | 32, and 384 per proof after ten years of daily files | Rejected: needs a new route, and a history that survives a rebuilt cluster |
| All ancestors, with signing times | 28, and 40 each up to 327,708 | Chosen, although first rejected for its downloads without computing them |

| Signing for ten years | Ancestors | Chain | A meter's downloads of chains in the last month, if every file is published |
|---|---|---|---|
| Monthly | 120 | 4.8 KB | 4.8 KB |
| Weekly | 522 | 21 KB | 90 KB |
| Daily | 3,653 | 146 KB | 4.4 MB, against 0.3 MB with 256 entries |

These sizes are computed from the format. Daily publication thus exceeded an idle meter's 1 MB a month after about two years.
A meter now downloads the task with its last 16 ancestors, restores the others from its own newest task, and falls back to the whole task unless the result has the announced digest.
It still verifies and stores the whole signed task, so no check changes. In `TestPausedMeterDownloadsOnlyTheEndOfALongChain`, that month takes 0.25 MB in all instead of 5.1.
A count that the meter names was rejected: the server would encode and hash a response for each request.
The limit of 8,192 ancestors is 320 KiB per copy of a task, in a meter's memory or on its disk. With the largest lease (526 KiB), revocation list (256), keyring (256) and pilot (128),
a task has 1.45 MiB. Those four alone exceeded the clients' limit of 1 MiB, which is now 2 MiB. Control messages allow 32 MiB and log commands 64 MiB.
At the limit the authority refuses, and names the override: the signing times show which entries that covers, so dropping them strands no meter.

The rejected options were only argued. The identifier leaves out the keyring. `tasks.state` already held exactly those digests, so every task that the last release
signed becomes an ancestor, and not only the newest, which may never have been published. The keyring is also in another file, and no write covers both.

## What first drafts got wrong

Each of these was found by reasoning about the draft, and has a test.

1. *An override as a flag or a counter.* Descendants carry it, so a copy with an unpublished override would have replaced every later task of the original. It is a time instead, and covers only tasks that were signed before it.
2. *Deciding by sequence numbers that a meter is too far behind.* `--after-task` and recoveries make the numbers jump, which would have switched the check off. The chain states the time of the newest ancestor that it omits.
3. *Checking only the meter's accepted task.* The meters outside a pilot have refused its task, so on a rebuilt cluster exactly those would have accepted the end of the pilot. They now compare with the refused task.
4. *A recovery that always adopts the file.* A breached cluster sees the refused task of an older copy, and can return it to `operator save-task`. The current directory would have adopted its larger budget.
   Refusing every less restrictive file would have blocked the ordinary recovery of a lost raise or address. The directory therefore records its last restriction, and asks for
   `--discard-restrictions` only if a less restrictive file does not descend from that.

## What the review found

Each of these was shown by a failing test.

1. *Recovering a task of policy version 4* gave it the current signing time, which became the time of the omitted ancestors. Meters then exempted every earlier task, so an older copy's next task raised their budget.
   Only a full list now exempts a task that has a chain. Keeping the old signing time was rejected, because the released program can still sign such a task at any time.
2. *A recovery revived a retired receipt key.* The refused task 3 of a copy from before the rotation made the stolen key valid for the running task 2. This was first argued to be a limit, since a cluster that
   really runs task 3 needs the extension. The directory cannot tell the two cases apart, exactly as with its other restrictions, so it now refuses without `--discard-restrictions`.
3. *A meter outside a pilot* compared sequence numbers and revocations only with its accepted task. After an override with a lower number, it kept following the pilot's lease. The TypeScript client did not store the pilot at all.

## What each change gains alone

| Change | Gain |
|---|---|
| Descent at the coordinator | An older copy's task is refused |
| Descent at meters | The same holds on a rebuilt or breached cluster |
| `published-tasks` holds the task files | The operator checks descent for a rebuilt cluster, and a file for the recovery survives. Deleting the directory was rejected: round numbers no longer need it, but nothing else shows that a rebuilt cluster has lost its models |
| Recovery adopts the file's terms | A copy with a later policy no longer ends a pilot |
| Numbers above every retired key, as a condition of a valid task | No stolen receipt key covers a new task. Without the chain, this was the first failed fix |
| Commit, distribute the keyring, commit again | A refused task has no effect, and the preview route is gone. The session adopts the keyring in memory first, so it never talks to a revoked replica |
| `meter change-authority` | Spent budget survives a new root key. One saved file commits the change and the next start completes it, because the five affected values have no common write |

## Limits

- **A meter can compare only with what it has seen.** One that never saw the restricting task accepts an older copy's task if a breached
  cluster serves it, or a rebuilt one whose operator has lost `published-tasks`. It has the same state as a meter for which that task never existed.
- **Earlier releases did not record every task.** A stored task without a chain is exempt up to `omitted_unix_nano`, because no list can name it and refusing would strand the meter.
  The exemption ends when the meter stores its first task with a chain.
- **An override is the operator's statement.** No copy of the lost tasks exists to check it against, and the authority's clock decides which tasks it covers.
- **A meter adopts the keyring of a task that it refuses.** A breached server can thus apply an older copy's revocations, and the meter refuses all tasks until the authority repeats or recovers those.
  Ignoring them would keep a certificate trusted that the root key has revoked.
- **A stolen root key** can reset budgets, or use up a meter's task numbers, before the meter changes its authority. Its signatures are those of the owner.
