# The reference round on separate machines

## Questions

On one machine the simulated meters use four fifths of the processor time, and no packet crosses a network. Such a run cannot answer these:

1. With the new closing rules and the single commitment, what bounds the round on three servers of 8 cores: their processors, or waits?
2. How long does it take there against 7ec67bb, with the machine of the coordinator's leader killed at peak?

The smallest cluster that answers them has the three servers, and twelve load machines of 8 cores. The meters need about 600 s of processor
time, so fewer machines would bound a round of 15 s themselves. The scripts are in [tools/cluster](../tools/cluster).

After the first answers, connections were parked instead of closed. The same cluster then has to answer the second question, also with
silent dropouts and with 30 ms between three sites, and this one:

3. How long do `fleet.toml`, `sampled.toml` and `million.toml` take on three servers? One machine cannot simulate their meters fast enough.
