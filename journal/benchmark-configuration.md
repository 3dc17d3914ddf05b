# What the simulator may tell the servers

## The problem

The driver computed each round's schedule from the scenario: check-in stayed open until 99.8% of the capable meters should have
arrived, the stall timeout followed from the slowest link, and the minimum roster was 95% of the meters that would not drop out.
No operator knows any of that. The benchmarks therefore measured a configuration that nobody could run, and said nothing about the
shipped defaults.

## The decision

The driver now calls the code of `plan` with the fleet's size, its eligible share and the planned online counts, and sets the default
schedule. A test plans one fleet with and without bursts, slow links, dropouts and faults, and requires the same policy and schedule.

| Case | Options | Choice |
|---|---|---|
| A fleet of 500, where 80% has too few eligible meters | A scenario key for the minimum roster; raising it as `plan`'s message asks | The second, to 85%, 90% or 95%. Existing scenario files run unchanged |
| `upload_window_s`, which meant check-in and upload together | Half for each; all of it for uploads | All of it. Dividing it needs the check-in time, and a meter on a slow link stays out if the window is too short for its upload |
| A round that cannot end | A shorter `round_timeout`, derived from the faults; the default hour | The default. The driver abandons the round after its own timeout, as an operator would |
| The fault scenarios, which had two shards by the driver's old minimum | Follow `plan` to one shard; name two | They name two, so their workload stays |

## Reopened rounds

A committee that is replaced ends one round of the coordinator and starts another. Letting the sessions continue under a changing round
ID would have touched every check in the load process and the history. Instead the driver finishes the first round like any other,
and prepares a second one whose arrivals count from the first opening. The history and the checker see two ordinary rounds, and only
the report merges them. Both require that nobody encrypted in the first. With half of the committee lost during key generation, 1,000
meters took 27 s, of which 15 s were the coordinator's timeout.

## Results

Single runs on a 32-core machine with AVX-512 that other jobs kept at a load average of 30 to 85. Each had one shard and exact totals.

| Scenario | Round | Check-in | Uploads | What limits it |
|---|---|---|---|---|
| `uneven.toml` | 59.8 and 59.4 s | 30 and 26 s | 26 and 31 s | The tail of the arrivals. The median meter also waited 9 s for the load's cores |
| `field.toml`, two runs | 241 and 247 s | 39 s | 197 and 203 s | The shared LTE-M segments |
| `reference.toml` | 53 s | 9 s | 43 s | The load's cores: the median meter waited 27 of its 33 s for them |

## Two checks that other changes silenced

- Verifiers began to fetch records during the uploads. The simulator took the first such request for the end of the uploads, so `close`
  faults would have started early. It now uses the first attestation.
- Batch sums removed single ciphertexts from the disks. The checker's search used one as its positive control, and reported no
  evidence. The control for disks is now the hash in an upload's record.
