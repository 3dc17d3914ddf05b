# The simulator

The simulator has to put tens of thousands of real clients and a dozen real servers on one machine, start faults in phases
that last 100 ms, and not be what it measures. All figures here are from a 32-core machine that other jobs kept at a load
average of 40 to 680, so they compare mechanisms and are not benchmarks.

## Starting a fault at an exact step

The decrypt phase takes about 0.3 s, and the 39 releases arrive within a fraction of that. Polling the coordinator's status
every 20 ms cannot stop a round at 12 releases, so it was not built for the committee's phases.

Instead, in a round with faults, a key holder's request waits in its load process until the driver has seen it. The driver
polls each process, and the next poll is the acknowledgment, so calls go in one direction only. The injector holds its mutex
while a fault starts, which holds every other key holder for free. A round without faults sends no events.

One inexactness remains: the requests of one poll are released together, so a *server* fault can start a few releases early.
The selection of key holders is exact.

## Faults below the server

Partitions reuse the meters' link emulator inside a wrapped server process, and power loss is SIGKILL over a file system that
keeps unsynced writes in memory. Neither needs privileges. The traffic capture terminates TLS in that wrapper and opens a second
TLS connection to the server. A key log hook would have been shorter, but would have put capture code in the server.

The wrapper first treated every listener that was not the public one as the peer listener, and so broke the metrics endpoint.

## A wrong guess: two followers that seemed stuck

Round 2 of `all_refused.toml` waited at 813 of 1,200 check-ins for a minute, and two followers had served none. I suspected the
snapshot path. The history showed that they were only up to 14 s behind, on a saturated disk. They announced the previous round, the freshly
booted meters returned their old receipts from `Participate`, and the simulator took that for the end of their session. A real
meter calls `Participate` again, and now the simulated one does.

## Memory

A meter between encryption and receipt holds its noised plaintext, its ciphertext and the stored copy: about 0.4 MB, and over
2 MB with the large model. Encryption takes 1 ms and runs ahead of the servers, so the backlog can approach the whole fleet: 90 GB
for `large_model.toml` by calculation. A load process therefore makes meters wait before encrypting once that backlog takes a fifth
of its memory limit. That limit was first three quarters of the machine's memory, and `large_model.toml` then left 9 GB
available beside other jobs before I stopped it. It is now two thirds of what is available at the start. Equal stored values, such as the bundle, are shared between meters, so an idle meter costs little more than its keys.

## What overload showed about the system

With seven scenarios running at once, all totals stayed exact, but two feedback loops appeared:

| Loop | Evidence |
| --- | --- |
| A meter that waits too long for its receipt uploads again, to another replica | The median meter moved 280 KB instead of 138 KB in rounds whose median receipt wait was 8 s or more |
| A slow deal phase asks more dealers, which slows it further | All 100 were asked, and the phase took 10 to 20 s instead of 1 s; servers peaked at 1.0 GiB with 1,200 meters |

## Cutting one link

A server cannot tell which peer an accepted connection comes from before the TLS handshake, but it knows the address that it dials. Every
connection between two servers is dialed by one of them, so each end stalls the connections that it dials to the other. For a cut in one
direction, the sender stalls its writes and the receiver its reads. A cut ends with its round at the latest: with a fixed duration,
the cuts of short rounds would overlap, and the scenario would no longer test a single link. Random cuts use their own random
stream, so the other faults of a seed are unchanged.
