# A meter's allocations, and what is left of its computation

## Problem

The simulated meters take four fifths of a round on one machine, and nearly saturate twelve load machines during the uploads. The goal was a fifth less
CPU time per meter with AVX2, without changing a byte of any message. **That goal was missed: the gain is about 6%.**

Earlier profiles came from one machine. That of a separate load machine (Zen 4) differed: of 25 ms per meter, copying and clearing memory took 3.2, against
1.2 on one machine. Most of the excess was in the first write to a new buffer, so I attribute it to page faults. A meter allocated 1.5 MB, and the heap of a process with 1,667 meters grew to 1.8 GB.

## Result

Three builds ran at the same time on the same four cores of a Zen 5, three times, with `reference.toml` cut to 6,000 meters and without the kill. "AVX2" is that CPU with AVX-512 disabled.
The figures are the load processes' milliseconds per meter. They omit the key holders' computations, whose time varied by a factor of two, apparently with which run touched new memory first.

| Build | AVX-512 | AVX2 |
|---|---|---|
| Before | 14.3 (14.0 to 14.3) | 21.9 (21.4 to 22.4) |
| With pools and compact plaintexts | 13.6 (13.5 to 13.8) | 21.3 (20.7 to 22.1) |
| Also with the three changes of the kernels | 13.7 (13.0 to 13.7) | 20.5 (20.4 to 21.5) |

On twelve Zen 3 load machines, one reference round before used 1,256 s of their CPU time and 1.28 GB in the largest process. Six rounds after used 1,099 to 1,226 s and 0.92 to 1.11 GB.
Those builds also have other changes.

## Each change by itself

| Change | Gain |
|---|---|
| The noise, the encodings of saved values, the simulated disk and the prover's copy of the witness come from pools | With the next row, 0.74 MB allocated per meter instead of 1.5 |
| The simulator keeps an expected plaintext with a byte per value, and a list of the larger values | 70 KB instead of 280 for each meter that waits for its receipt |
| The header hash has digits of 12 bits | For the reference set's 72 bits, 14% of the hash with AVX2 and 12% with IFMA. For the 96 bits of a roster of 300,000, 8% and 10%. Nothing for 128 bits |
| Fewer instructions per butterfly of the proof's code | 4.6% of the commitment and 3.5% of the polynomials with AVX2, and nothing with IFMA |
| The count prover prefetches its tables | 10% of that proof with cold caches, on both instruction sets |

The last three rows are medians of paired ratios, by the method of [meter-cpu.md](meter-cpu.md).

**Digits of 12 bits** halve the buckets. A carry would add a seventh digit to 72 bits, so every digit is instead lowered by 2,048, and one further generator, the sum
of all others, adds that back. Widths of 73 to 77 bits lose 5% on paper.

**The butterflies** were believed to be at the limit of the vector units, but reached 2 of 4 operations per cycle. A loop of independent integer additions reached only 4 of 8 on the
same core, so a sibling thread had half of the dispatch slots, and loads and register copies count as much as arithmetic. A pass now loads its twiddles once, and rounds with `VROUNDPD`,
which needs no copy. That and a better order took 16% off the loop in isolation.

## What failed

The patches are in [experiments/prover-kernels](../experiments/prover-kernels/README.md).

- **Huge pages for the heap** took 0.86 ms per meter to clear them, more than the 0.5 ms of the faults that they replaced.
- **Fewer instructions in the field multiplication and in BLAKE3** gained nothing, unlike in the butterflies. I suspect that their chains of dependent instructions bound them on this CPU.
- **Blends instead of masks** in the count prover's table lookup gained nothing alone. They stay, because they are less code.
- **Windows of 8 or 9 bits** in a range verifier's sum gained 4% of it, or 5 to 8% with batches of three times the length. That is under 0.1 ms per meter, for 0.3 to 1.7 MB more in a real meter.

## Computing before the key arrives

The header hash precedes the check-in, and training follows it at once, so both already overlap the wait. Everything large that follows depends on the noise, whose sigma depends on the roster's size.
That size is known about 0.6 s before the key.

| Work | AVX2, ms | Needs |
|---|---|---|
| Commitment | 4.0 | The noise in 65 of its 98 rows, and the key in 7 |
| The proof's other steps | 3.1 | The replica's seeds |
| Count proof | 0.6 | The noise and the count key |
| Noise, body and witness | 0.8 | The roster's size |
| `c1`, its error and the body's masks | 0.3 | Nothing, but about 100 KB while the meter waits |

The last row was not moved. New pages cost a load machine 1 to 3 ms per MB, and the collector triples a live heap, so keeping 100 KB would cost more than it saves.
If the task fixed the noise before the check-in, most of the commitment could precede the key, but a waiting meter would then hold about 400 KB, and the privacy accounting would change.

## What is left

Each remaining loop could gain 0.1 ms at most. The larger gains change the proof's format, and these figures are estimates for AVX2.

| Option | Gain, ms | Cost |
|---|---|---|
| Leaves of 50 bits per value: 11 blocks instead of 13 | 0.3 | Every client's commitment changes |
| 12 cosets instead of 16 | 0.9 | 3.3 KB per upload; see [one-commitment.md](one-commitment.md) |
| 4,096 columns | 1.9 | An outside review; see [kernel-throughput.md](kernel-throughput.md) |
