# Huge pages for the servers' heaps

## Problem

On three servers of 8 Zen 4 cores, page faults had 9% of the server processes' samples in a reference round, and 14% on the leaders' machine. A shard's heap grows by over a gigabyte
in its first round, and a coordinator's by 300 MB in every round. Half of that time went to the page table's lock and to TLB shootdowns: a nil check reads a fresh page before the first
write, so the kernel maps the zero page and must then replace it on every core. A hypervisor makes both slow.

## Choice

Each server marks as much of its heap as its memory limit with `MADV_HUGEPAGE`. That takes 9 ms at its start, and is skipped if the address space is limited. Kernels whose `transparent_hugepage/enabled` is `always` treat every Go heap that way.

| `reference.toml` on one machine with 32 Zen 3 threads, alternating | Before | After |
|---|---|---|
| Server CPU per receipt, ms | 6.76; 5.74; 5.57 | 5.71; 5.43; 5.30 |
| The largest server's resident memory, MB | 1,236; 1,254; 1,239 | 1,239; 1,262; 1,289 |

[An earlier attempt](upload-cpu.md#what-failed) showed no gain, and three simultaneous pairs of 8,000 meters on five busy cores again gave +2, +2 and -4%. So few cores contend for no lock.

**Much of the cost stays where the hypervisor takes free memory back.** On three other servers (Zen 3), lock contention and shootdowns were gone, but page faults still had 8% of the samples, nearly all for clearing the pages,
at about 2.7 ms per MB. That is the host's first touch. In such a machine with fragmented free memory, one thread touched small pages at 0.4 to 0.6 ms per MB and huge ones at 1.2 to 2.2, because only whole free huge pages are given back.
The two settings have not run alternately on separate servers. `transparent_hugepage/enabled` set to `never` gives the old behavior.

| Option | Verdict |
|---|---|
| Touching the heap at the start | It moves the first touch out of the round and saves no work. Every idle server, and each of a local cluster's six, would hold its whole limit |
| A smaller heap | Collections cost a replica 2.3 s, and 700 MB of room for garbage 1.9 s. The one is inverse to the other, so their sum is near its minimum |
