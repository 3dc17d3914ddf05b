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
- **Meters that need an upgrade are counted by IP address.** A server does not parse requests of another wire version, so it knows no meter ID. Meters behind one
  gateway count once, and a meter whose address changes counts twice.
