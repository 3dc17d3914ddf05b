# Huge pages for the servers' heaps

## Problem

On three servers of 8 Zen 4 cores, page faults had 9% of the server processes' samples in a reference round, and 14% on the leaders' machine. A shard's heap grows by over a gigabyte
in its first round, and a coordinator's by 300 MB in every round. Half of that time went to the page table's lock and to TLB shootdowns: a nil check reads a fresh page before the first
write, so the kernel maps the zero page and must then replace it on every core. A hypervisor makes both slow.

## Choice

Each server marks as much of its heap as its memory limit with `MADV_HUGEPAGE`. Kernels whose `transparent_hugepage/enabled` is `always` treat every Go heap that way.

| `reference.toml` on one machine with 32 Zen 3 threads, alternating | Before | After |
|---|---|---|
| Server CPU per receipt, ms | 6.76; 5.74; 5.57 | 5.71; 5.43; 5.30 |
| The largest server's resident memory, MB | 1,236; 1,254; 1,239 | 1,239; 1,262; 1,289 |

[An earlier attempt](upload-cpu.md#what-failed) showed no gain, and three simultaneous pairs of 8,000 meters on five busy cores again gave +2, +2 and -4%. So few cores contend for no lock.

| Option | Verdict |
|---|---|
| Touching the heap at the start | It moves the first touch out of the round and saves no work. Every idle server, and each of a local cluster's six, would hold its whole limit |
| Collecting at 200% instead of 300% | On paper 0.7 s less for fresh pages per server, and 1.1 s more for marking |
