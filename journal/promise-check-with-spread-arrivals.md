# The promises, checked with spread arrivals and moved uploads

**Problem.** After the [last check](promise-check-with-key-holder-checkpoints.md), the upload lost a request, queued uploads began to [move between replicas](upload-balancing.md),
arrivals were spread, verifiers were ranked, and witnesses were bound to their directories. A tester that wrote none of this recorded what meters sent and received while real
server processes failed, and checked the histories. It repeated that on ad9c1068, the last change to the round.

**Result.** No history violated a promise: 144 rounds with 272,262 receipts in the first pass, and 78 rounds with 138,511 receipts on ad9c1068.
Three runs failed, each because of a checker or the simulator. Those bugs are fixed.

## Promises

| [Promise](../docs/promises.md) | Evidence on ad9c1068 |
|---|---|
| A receipt is durable on a majority, and a result has each receipted update exactly once | Each of the 64 published rounds had the totals of the meters with receipts |
| No total has fewer than 200 contributors | Every slot under 200 was refused, groups of 199 included |
| No server stores or sees a plaintext | Searches of disks and logs in every run, and of 1.6 GB of traffic in one |
| No server learns a group | `independence` on up to 3,519 pairs of meters, and 23,383 parsed requests |
| Versions rise strictly | 169,007 version changes in the simulator's histories, and the stress runs with wrong clocks |
| Below quorum a round waits; a round decrypts one contributor set | Four committee outages, and 5,865 decryption messages |
| Dishonest meters corrupt no round | 226 uploads of dishonest meters, and no receipt for an invalid one |
| Noise and budgets | Every encryption was charged within its budget, and the noise was at least the policy's |
| Tasks, listed addresses and released formats | Only that no meter encrypted after its task's expiry. Go tests cover the rest |

## Runs

| Commit | Run | Meters | Rounds | Published | Receipts |
|---|---|---|---|---|---|
| 711883fd | `random_faults.py`, seed 201, and seed 202 with five replicas | 568 | 39 | 22 | 12,822 |
| 711883fd | The same with wrong clocks, seeds 203 and 204 | 568 | 37 | 17 | 10,096 |
| 711883fd | `upload_faults.py`, seed 11 | 560 | 7 | 5 | 3,028 |
| 711883fd | `smoke.py`, `lossy_coordinator_leader.py`, `duplicate_proposals.py` | 500 to 1,250 | 4 | 4 | 3,500 |
| 711883fd | `random_faults.toml`, seed 301, and seed 302 with traffic | 760 | 43 | 43 | 31,767 |
| 90eac1c3 | The same with traffic, seed 303 | 560 | 2 | 2 | 1,100 |
| 711883fd | Moved uploads, seed 321 | 8,000 | 4 | 4 | 31,888 |
| 711883fd | `--random-faults`, seed 311 | 12,000 | 5 | 5 | 59,361 |
| 711883fd | `--random-faults`, seed 312 | 40,000 | 3 | 3 | 118,700 |
| ad9c1068 | `random_faults.py`, seed 211, and seed 213 with five replicas | 568 | 28 | 19 | 11,275 |
| ad9c1068 | The same with wrong clocks, seed 212 | 568 | 10 | 7 | 4,470 |
| ad9c1068 | `upload_faults.py`, seed 12 | 560 | 6 | 4 | 2,529 |
| ad9c1068 | `lossy_coordinator_leader.py`, `duplicate_proposals.py` | 500 | 2 | 2 | 1,000 |
| ad9c1068 | `random_faults.toml`, seed 304, and seed 305 with traffic | 560 to 760 | 22 | 22 | 15,989 |
| ad9c1068 | Moved uploads, seed 322 | 8,000 | 4 | 4 | 31,999 |
| ad9c1068 | `--random-faults`, seed 313 | 12,000 | 6 | 6 | 71,249 |

The unpublished rounds were abandoned by the script's operator, or were `unknown` after a restart of a majority of the coordinator. In four of those, `upload_faults.py`
had removed receipts from a majority of every group. The doctor scripts' 23 and 5 alterations were all detected in the first pass.

The faults that aimed at the new code were these:

- **Moved uploads.** With `--upload-rate inf`, replicas were slowed, paused, cut off from the meters, killed, emptied and powered off during the uploads. Meters were moved
  9,195 and 7,047 times. With one replica limited to 100 Mbit/s and another killed, 112 and 1 of 8,000 charged meters got no receipt, within the closing rule's 1.5%.
- **Clocks and witnesses.** Replica 2 of every group ran a build whose `time.Now` had an offset between -2 hours and 3 days, drawn at each start. A third of the restarts
  found their directory copied to a new inode, and old disks were restored into the same inode.
- **Verifiers.** At the seal, 27% or all of 5,000 meters were killed, 80% were paused, or the coordinator's leader was cut off from them. Five such rounds on ad9c1068
  published 5,000 of 5,000 updates. Only the simulator's own checks judged them, so the table omits them.

## Findings

1. **`check` reported 1,367 false violations of `requests`** in seed 302. Meters now present their receipt with the request for the round key, and the checker allowed it only
   in a poll of the announcement. CI missed that, because it checks no history with traffic. The checker now allows both, and a test requires it to refuse a third route.
2. **The simulator stopped after a published round,** with `result_polls` and meters killed at the seal. A rebooted meter fetched the next bundle before its lost receipt, which
   marked it as waiting for a result, for a timeout of over ten minutes. Stack dumps showed those meters correctly waiting for the next round. The first guesses, a long return time and a
   lost wake-up on the server, were wrong. It happened in 2 of 6 such rounds, and in none of 12 after the fix in da59c60e. The history of the first was incomplete, and was not checked.
3. **The operator's checker failed seed 202,** because two rounds opened after `resume --rounds 1`. A round that a restart finds before its uploads still
   [returns its allowance](bugs/replaced-round-uses-allowance.md), but has a new reason. The same history passes the corrected checker, which a second reviewer found as strict.

## What the histories do not cover

- All processes shared one machine, and the largest fleet had 40,000 meters, so the spread lasted a few seconds at most. Models had 500 or 1,000 parameters in most runs.
- Traffic was searched in seven rounds of at most 760 meters. Process memory was not searched.
- No meter had a wrong clock, and no clock changed while its process ran.
- The stress scripts' power cuts erase witnesses, and only the simulator's discard unsynced writes.
- `upload_faults.py` kills or powers off servers 0.3 to 1 s after it releases the uploads, which now often end sooner. One of its four such faults in seed 11, and all three
  in seed 12, came too late. The runs with moved uploads had both faults during the uploads, but with all key holders present. The script now injects at a receipt count, and all four such faults of seed 1 then hit the uploads and passed.
- No run had an upgrade, a change of members, a sampled task, slow meters or the TypeScript client.
