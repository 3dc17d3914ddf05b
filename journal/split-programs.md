# Separate programs for servers and meters

One program held the servers, the meter, the authority and the simulator, so the claim that a server has no code for plaintext was true only of its packages.

| Stripped, amd64 | MB |
|---|---|
| `blindcohort` | 23.5 |
| `blindcohort-server` | 18.1 |
| `blindcohort-meter` | 11.1 |

- **`--cluster` made the meter link the servers,** through the code that creates a layout. It now reads the replicas' addresses with a small package of its own.
- **Test hooks were function fields of the meter's configuration,** which no test of a program could rule out. They are now one interface. The linker emits a symbol for each
  implementation, and a test finds none in the deployed programs. Build tags would also remove the calls, but the simulator would then run other code than the fleet.
- **Clients still recognize the plain 404 of servers before wire version 3.** It is the only code for old programs, and deleting it was planned. Without it, an operator who
  upgrades from such a release sees "404 page not found" instead of the upgrade steps.
- **The three operator clients remain,** as layers: `control` has the requests, `operator` adds retries and checks for the commands, and `localcluster` adds what simulations and tests wait for.
- **Meters that need an upgrade are counted by IP address.** A server does not parse requests of another wire version, so it knows no meter ID. Meters behind one
  gateway count once, and a meter whose address changes counts twice.

## The deployment files

Both systemd units ran unchanged on Debian 12 under QEMU's software emulation, with their system call filters. Six emulated replicas needed minutes for one round's deals, so one
machine's two replicas and the meter ran under systemd, beside four native replicas and 700 simulated meters. A full disk stopped a replica with that cause. The arm64 and ARMv7 meters ran
under their own emulated kernels, because a meter starts its own program as the worker, which qemu-user cannot do without a binfmt handler.

The emulated meters missed the end of the uploads in three of their first six rounds, because one slow meter is below the share that holds a phase open. Podman refused to start
the Containerfile's first `RUN` step, because crun does not support that machine's hybrid cgroups.
