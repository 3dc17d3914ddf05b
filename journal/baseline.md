# The baseline

The tag `baseline` is commit `fdedfc78a9dc`, the first on which all of this ran: `small.toml`,
`reference.toml`, the demo, and a real meter beside simulated ones. Its cryptography already had its
AVX-512 paths, because those were written alongside the first round; their own gains are in
[header-hash.md](header-hash.md), [encryption.md](encryption.md) and
[gaussian-sampler.md](gaussian-sampler.md).

`blindcohort simulate scenarios/reference.toml`, three runs on an otherwise idle 32-core AMD EPYC virtual
machine on which the IFMA header hash was not in use:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Round | 62.7 s | 54.5 s | 44.8 s |
| Check-in; upload; attest | 34.1; 21.3; 4.1 s | 31.4; 16.6; 4.3 s | 26.6; 13.2; 3.4 s |
| Receipts of 40,000 online | 37,955 | 37,970 | 38,022 |
| Receipt wait, median and 99th percentile | 0.32; 13.9 s | 0.69; 9.1 s | 0.78; 2.7 s |
| Server CPU per meter | 13.4 ms | 10.6 ms | 9.2 ms |
| Largest server | 903 MiB | 889 MiB | 851 MiB |
| Header hash; encryption; training | 10.4; 2.7; 0.9 ms | 10.3; 2.4; 1.0 ms | 9.5; 2.2; 0.9 ms |

Every released total was exact, with a server killed at peak and 30 key holders lost. An upload had
142,537 bytes, and a meter moved 237 KB in all. The host took 194, 192 and 5 CPU seconds away from the
three runs, which explains most of their spread.

On a machine with a load average of 300 to 600 from other jobs, the same commit still passed: `small.toml`
refused the groups of 199, 30 and 0, the reference round took 132 s, and the demo 99 s. That overload was
useful. It showed the feedback loop that [round-speed.md](round-speed.md) removes.
