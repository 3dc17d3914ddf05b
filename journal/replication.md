# Replication

## Problem

A receipt promises that a 150 KB ciphertext is on a majority of disks. A round moves 40,000 of them
through three replicas each, on a machine that also runs the meters, so CPU per byte matters: the target
was 0.6 ms per command over all three replicas. A replica may also return with an empty or old disk,
which plain Raft does not survive.

etcd's `RawNode` was chosen because it does no I/O, so the same code runs under a deterministic
simulation. The ciphertext is stored in the log entry: storing it beside the log needs a second fsync, its
own repair and its own garbage collection. Neither alternative was built here.

## Decisions

**The Raft library never sees a command.** Version 3.7 deep-copies each proposal and reads old entries
synchronously through `Storage.Entries`. That would have put a 150 KB copy, and disk reads for lagging
followers, into the loop that sends heartbeats. The library gets a placeholder instead: a slice of shared
zeros, one byte for each 256 of the command, so that `MaxInflightBytes` and `MaxSizePerMsg` still work. The
first design put a handle into each placeholder. Draining `Ready` after every step made handles unnecessary,
because the only new entries are then those just passed in. Batching happens afterwards, in the group
commit. Commands that have left the cache are read by the sender's or the state machine's goroutine.

**The core owns the election timer.** The library's timer draws from a global random source, which prevents
parallel deterministic runs, and cannot react to a closed connection. Followers are never ticked; the core
calls `ForgetLeader` and `Campaign`, staggered by rank. Measured over sockets, five runs each, until 8
proposals made at the moment of the fault complete: killed leader 83 to 137 ms, paused leader 935 to 991 ms.

**Proposals are repeated only after an entry of the new term is applied.** By then an earlier proposal is
either applied or lost. Repeating at the election would send up to 128 MiB twice, at the worst moment.

**Damage is not classified.** Telling a torn tail from corruption needs evidence that the disk does not have.
Replay keeps what is consistent, and the witness or the rejoin rule decides whether anything is missing. The
first plan stopped at a break in the segment chain and deleted the rest. That forgets the newest term and
vote, and mistakes an interrupted compaction for damage, so a gap now discards the entries before it instead.

**The witness names a batch, not a count.** A bare sequence number vouches for the wrong disk in this case:
back up at 100, roll back to 50, run to 80, restore the backup. The witness therefore holds the writer's
incarnation ID too, and the disk must contain exactly that batch.

## Speed

Three replicas in one process, 96 clients, 150,000-byte commands, loopback TCP, real fsync. Variants were run
alternately, three times each. Other jobs shared the cores and the disk (load average 15 to 20 of 32), so
differences under about 0.1 ms are noise. CPU is in ms per command, for all replicas and clients.

| Change, by itself | Without | With | Kept |
| --- | --- | --- | --- |
| `O_DIRECT` (2 cores), CPU | 1.00, 1.00, 1.18 | 0.60, 0.59, 0.67 | Yes |
| Gathering TLS records into one write (8 cores), CPU with TLS | 1.03, 0.94, 1.03 | 0.81, 0.85, 0.85 | Yes |
| Removing segments in the background (8 cores), p99 in ms | 143, 173, 154 | 119, 113, 120 | Yes |
| Same, CPU | 0.70, 0.74, 0.70 | 0.75, 0.74, 0.77 | |
| Not echoing a command to the follower that forwarded it (2 cores), CPU | 0.69, 0.62, 0.60 | 0.60, 0.59, 0.67 | Yes: no measurable gain on loopback, but by construction a third less leader egress |
| One acknowledgement per group commit (2 cores), CPU | 0.69, 0.62, 0.59 | 0.60, 0.59, 0.67 | Yes: no measurable gain at this command size |
| Snapshots of 300 MB by direct I/O, worst latency in each of three phases, s | 1.1 to 2.7 (2 runs) | 0.5 to 1.8 (3 runs) | Yes; not run alternately |

The target is only just met, and only on busy cores: 0.60 ms on two cores, and 0.59 ms on eight of a saturated
machine. On eight of a partly idle one it is 0.70 to 0.77 ms, probably because idle threads must be woken.
In an early profile on all 32 cores, sockets take 34%, scheduling 9%, CRC32C 10%, copies 9%,
allocation 11%, direct writes 7% and the event loop with all of Raft 7%. The shares overlap a little.
Throughput, 2,300 to 3,300 commands/s or 1.0 to 1.5 GB/s written, is limited by the shared disk: in one
instrumented run the writers spent 21 s in `pwrite`, 4.6 s in `fdatasync` and 3.2 s in `unlink`.

Wrong guesses and options not built:

- I expected the checksum to cost 8 µs per command, as it does in cache. It costs about 26 µs, because the
  writer is the first to touch the command after it has left the cache.
- Pooled command buffers could save at most the 11% of allocation. They need reference counts across four
  goroutines, where one mistake corrupts an acknowledged command. Not built.
- Preallocating whole segments would let a crash loop fill the disk, since each start creates a segment.
  Segments grow by 4 MiB at a time instead.
- I expected spurious elections under CPU saturation. With 500 and 1,500 always-runnable goroutines on two
  cores (about 0.13 and 0.4 s of scheduling delay) there were none in 12 s. With 4,000 (about 1 s, the
  election timeout) there were 6 new terms and no commit. Only admission control can prevent that.

Under load, with 30 MB snapshots and two runs: a restarted follower served after 0.1 and 1.0 s, and one with
an empty disk after 0.8 and 1.3 s. With 300 MB snapshots and three runs: 3.3 to 7.9 s, and 4.9 to 8.2 s. The live
heap of three replicas between snapshots was 109 to 124 MB.

The bugs that the checks found are in [replication-bugs.md](bugs/replication-bugs.md).
