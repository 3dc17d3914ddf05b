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

Only the last was built. The fraction is two thirds of the window over the time that the round would take at that share. A meter's position is a hash of its ID plus 3/8 per training step, modulo 1,
and it has a turn if that is below the fraction. The position is below 1/8 once in any eight steps, whatever the fractions were. A round without a result repeats the step, and so the turns.
The inputs are the ID, the step and the link, so a turn says nothing about a home's data.

Two thirds leave room for chance: 23 ± 4 of 67 meters have a turn. In a segment with over 29, all see a slow round key and leave before they are charged.

## What else it took

- **The rate must survive the opening.** It expired with each new version, and an idle version is renumbered when its round opens. A meter that had fetched the models early therefore had no
  rate and joined. It now expires at the end of a round.
- **The phase must wait.** Meters with a turn are 3% of a roster, and uploads close with 1.5% pending. Their round key alone takes over a minute, after which they look like dropouts. So the check-in says that it is a
  turn, and the uploads stay open for it. Dropouts make that the whole window.
- **Turns need a window of six minutes.** With the default five, they would lengthen every round of a mixed fleet from under four minutes to over five. Any meter can claim a turn, and so hold
  such a window open; that costs only time.

## Measurements

| One run each, on a busy machine | Fetching the models before, s | Round, s | Receipts: NB-IoT | LTE-M | Broadband |
|---|---|---|---|---|---|
| `scenarios/narrowband.toml` | 217 | 531 | 30.3% | 99.7% | 99.8% |
| The same with 2,000 online meters, 30% of them on NB-IoT | 201 | 540 | 34.1% | 99.7% | 100% |
| `scenarios/narrowband_halves.toml` | 212 | 559 | 40.2%, which **misses** the goal of 50% | 99.9% | 99.9% |

In `scenarios/narrowband_turns.toml`, the number of the 120 NB-IoT meters without any receipt fell to 67, 17, 1, 1, 1 and 0 in the first six rounds. I stopped the run there.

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
