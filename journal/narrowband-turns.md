# Narrowband meters take turns

## Problem

An NB-IoT segment of 100 kbit/s has about 67 online meters, and carries about 29 uploads in eight minutes. Every meter measured its share on the bundle,
found it too small and stayed out. A group that lives on such links was never trained.

## Options

| Who decides | Verdict |
|---|---|
| The authority lists each meter's segment, or the operator a fraction per technology | Nobody has that list, cells change, and one fraction fits neither the empty nor the full segments |
| A server admits a number per segment | It sees addresses, not radio cells |
| The sample's VRF, with a lower probability on slow links | A meter can wait for any number of rounds |
| **Each meter, from its share during the bundle's download** | Built. A segment's meters download together, so each measures about the same share, and all arrive at the same fraction |

Only the last was built. The fraction is 90% of the window over the time that the round would take at that share. A meter's position is a hash of its ID plus 3/8 per training step, modulo 1,
and it has a turn if that is below the fraction. The position is below 1/8 once in any eight steps, whatever the fractions were. A round without a result repeats the step, and so the turns.
The inputs are the ID, the step and the link, so a turn says nothing about a home's data.

## Staggered turns

At first all turns began together, and took two thirds of the window on average. That left room for chance, since 23 ± 4 of 67 meters have a turn, and the meters of an overfull segment all fail together.
With half of the coordinates, the receipts' bytes therefore filled only about 70% of the window. Overhead is no cause: of 168 KB in the window, the ciphertext has 84, the proof 35, the public key 35 and the
certificate 6. Handshakes, headers and the proof's small messages are the other 8, and round trips of one meter overlap with the transfers of the others.

A turn now starts when a segment that served the positions in order would reach it, less a quarter of the window. An overfull segment loses only its last turns, most of which withdraw after a slow round key.
`experiments/turns` is a fluid model of 2,000 segments, without the server kill. It predicts 36.2% for all coordinates, which is 4 points too many, and is within 2.2 points of the other runs with 40,000 meters. The table has its results with half of the coordinates.

| Mean load | Starts | Speedup of a late turn | Receipts | Turns withdrawn before the charge | Turns charged without a receipt |
|---|---|---|---|---|---|
| 2/3, the first rule | Together | | 38.0% | 0% | 0.8% |
| 0.8 | Together | | 39.0% | 5.4% | 9.7% |
| 0.9 | Together | | 28.0% | 24.5% | 21.5% |
| 0.9 | A quarter early | 1 | 41.2% | 20.2% | 0.2% |
| **0.9** | **A quarter early** | **1.5** | **45.8%** | 9.8% | 1.6% |
| 0.9 | A quarter early | 2 | 46.4% | 4.6% | 5.6% |
| 0.9 | An eighth early | 1.5 | 45.2% | 8.8% | 3.7% |
| 0.9 | Half early | 1.5 | 45.4% | 8.1% | 4.0% |
| 1 | A quarter early | 1.5 | 46.2% | 16.8% | 2.8% |

The speedup is what a late turn expects of its upload against its round key, because earlier turns end meanwhile. It has a cost: a meter that is alone on a link of about 2.5 kbit/s can now be charged
without a receipt, after which it stays out for a day. Withdrawn turns count as dropouts, which is why the load stays below 1.

The goal of 50% needs 90% of the segment's capacity for receipted bytes, and none of about 230 such schedules exceeded 48%. The model reaches it with 14 KB less per upload (50.6%), or with a window of nine minutes (52.6%).
The ciphertext's `c1` does not depend on the round key, so a part of those bytes could be sent during check-in, in which the segment is idle for 40 s. That needs a new request and state on the replicas, and was not built.

## What else it took

- **The rate must survive the opening.** It expired with each new version, and an idle version is renumbered when its round opens. A meter that had fetched the models early therefore had no
  rate and joined. It now expires at the end of a round.
- **The phase must wait.** Meters with a turn are 3% of a roster, and uploads close with 1.5% pending. Their round key alone takes over a minute, after which they look like dropouts. So the check-in says that it is a
  turn, and the uploads stay open for it. Dropouts make that the whole window.
- **A late turn is no weak uplink.** A meter stays out for a day if its upload needed over twice the time that the phase gave it, which is true of any turn that starts near the end. Only the window now limits such meters.
- **Turns need a window of six minutes.** With the default five, they would lengthen every round of a mixed fleet from under four minutes to over five. Any meter can claim a turn, and so hold
  such a window open; that costs only time.

## Measurements

| Single runs on a busy machine | Turns | Fetching the models before, s | Round, s | Receipts: NB-IoT | LTE-M | Broadband |
|---|---|---|---|---|---|---|
| `scenarios/narrowband.toml` | Together | 217 | 531 | 30.3% | 99.7% | 99.8% |
| | Staggered | 216 | 528 and 532 | 32.0% and 32.2% | 99.7% | 99.8% |
| `scenarios/narrowband_halves.toml` | Together | 212 | 559 | 40.2% | 99.9% | 99.9% |
| | Staggered | 216 | 529 and 532 | 45.0% and 43.6%, which **miss** the goal of 50% | 99.7% | 99.8% |
| The same with 2,000 online meters, 30% of them on NB-IoT | Together | 203 | 545 | 37.6% | 99.4% | 100% |
| | Staggered | 201 | 556 | 52.5% | 99.4% | 99.8% |

The second runs counted the NB-IoT meters that were charged without a receipt, dropouts aside: 68 with all coordinates and 56 with half, or about 4% and 3% of the turns.
Only the last two rows differ in nothing but the turns. They overstate the gain, because so small a roster has 11 KB less per meter, and the staggered round's uploads stalled only 25 s after the window.

With staggered turns in `scenarios/narrowband_turns.toml`, the number of the 120 NB-IoT meters without any receipt fell to 66, 18, 1, 1 and 0 in the first five of its eight rounds. With simultaneous turns, that took six.

## Half of the coordinates

`halves_gradients` rotates the gradient with one rotation per pair of steps, and uploads one half in each. The halves are scaled by the square root of 2, so a step has the same norm and the same noise, and a pair's mean is the gradient.
The signature and the loss are sent whole. With a smallest roster of 20,000 or more, a round takes 196 KB instead of 236. Below that, the smaller clip norm leaves too little noise for a common key, and it takes 225 KB.

| `mae` on a synthetic fleet, one seed | All coordinates | Half |
|---|---|---|
| Eight groups | 0.2616 | 0.2623 |
| The same, fine-tuned | 0.2577 | 0.2581 |
| One shared model | 0.2675 | 0.2714 |

The command was `evaluate --synthetic --synthetic-training-homes 3000 --synthetic-test-homes 500 --sample-count 400 --round-count 60 --seed 1 --seed-count 1`, with and without `--halve-gradients`.
The cost is small but not zero on so short a schedule, so the option is off by default.
