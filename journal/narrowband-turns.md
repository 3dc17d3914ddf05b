# Narrowband meters take turns

[Checking the uplink before the charge](uplink-probe.md) has since changed the spacing, the overlap and the speedup.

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

Only the last was built. The fraction is 95% of the window over the time that the round would take at that share. A meter's position is a hash of its ID plus 3/8 per training step, modulo 1,
and it has a turn if that is below the fraction. The position is below 1/8 once in any eight steps, whatever the fractions were. A round without a result repeats the step, and so the turns.
The inputs are the ID, the step and the link, so a turn says nothing about a home's data.

## Staggered turns

At first all turns began together, and took two thirds of the window on average. That left room for chance, since 23 ± 4 of 67 meters have a turn, and the meters of an overfull segment all fail together.
With half of the coordinates, the receipts' bytes therefore filled only about 70% of the window. Overhead is no cause: of 168 KB in the window, the ciphertext has 84, the proof 35, the public key 35 and the
certificate 6. Handshakes, headers and the proof's small messages are the other 8, and round trips of one meter overlap with the transfers of the others.

A turn then started when a segment that served the positions in order would reach it, less a quarter of the window. An overfull segment loses only its last turns, most of which withdraw after a slow round key.
The speedup is what a late turn expects of its upload against its round key, because earlier turns end meanwhile. It has a cost: a meter that is alone on a link of about 2.5 kbit/s can be charged
without a receipt, after which it stays out for a day. Withdrawn turns count as dropouts, which is why the load stays below 1.

## Where the capacity went

That rule gave 44% with half of the coordinates. A segment that carried nothing but receipted bytes for 480 s would give 58%. Each turn's times were logged in runs of the simulator.

- **Not in the measurement.** About nine in ten meters of a segment measure the same share to within 1%.
- **In the number of turns.** It is 34 ± 4, so the typical segment was idle for the last 30 s or so, while a tenth of the turns withdrew after a round key of 43 KB.
- **In the estimate.** With few turns at a time, the key's rate depends on the meter's own link and on chance. The speedup had to be cautious, because the phase closed at the window, with the last receipts in full flow.
- **In dropouts, resets and the killed replica,** whose partial uploads are sent again. The model omits the last two, and is 1.5 to 2.5 points too high for that scenario.

`experiments/turns` is a fluid model of 2,000 segments. The table has its results with half of the coordinates. The spacing is the interval between two starts over the segment's time for one turn.

| Mean load | Spacing | Speedup | Overrun, s | Receipts | Turns withdrawn before the charge | Turns charged without a receipt |
|---|---|---|---|---|---|---|
| 2/3, the first rule | 0 | | | 38.7% | 0% | 0.7% |
| 0.9 | 0 | | | 29.9% | 20.0% | 23.3% |
| 0.9 | 1 | 1 | | 42.9% | 18.3% | 0.3% |
| 0.9, the second rule | 1 | 1.5 | | 47.5% | 7.8% | 2.1% |
| 1 | 1 | 1.5 | | 47.5% | 15.2% | 3.8% |
| 0.9 | 0.5 | 1.4 | | 48.4% | 6.5% | 1.7% |
| 0.95 | 0.5 | 1.7 | | 43.9% | 3.5% | 17.6% |
| 0.9 | 1 | 1.5 | 40 | 48.4% | 7.8% | 0.3% |
| 0.95 | 1 | 2 | 40 | 51.8% | 5.4% | 1.4% |
| **0.95** | **0.5** | **1.6** | **40** | **52.1%** | 5.8% | 0.5% |
| 0.95 | 0.5 | 1.7 | 40 | 52.8% | 3.5% | 1.7% |
| 0.95 | 0.5 | 1.8 | 40 | 51.7% | 1.9% | 5.1% |

No schedule that ends at the window reached 50%, in searches over several thousand. Half the spacing gains 1 to 2 points alone. It costs robustness: nearly all turns are in flight together, so a
replica that dies late in the window loses more of their bytes. That case was not measured.

**Most of the gain is time.** Charged meters may now exceed the window by a twelfth, so a round with turns is about 40 s longer. That alone gains 1 point, and permits the higher load and speedup, which gain 3 more.
A window of 520 s would gain about as much, but would keep charging meters that miss its end by seconds. The phase used to overrun its window too, but only while 0.3% of the roster got a receipt in 24 s, which depends on the fleet.

Two options were not built. A late turn could fetch 18 KB of the key, and withdraw before the rest; that gains at most 0.7 points in the model. It needs a second request, because a server has sent most of the key
by the time that a meter could cancel it. And the ciphertext's `c1` does not depend on the round key, so it could be sent during check-in, in which the segment is idle for 40 s. That needs state on the replicas.

## What else it took

- **The rate must survive the opening.** It expired with each new version, and an idle version is renumbered when its round opens. A meter that had fetched the models early therefore had no
  rate and joined. It now expires at the end of a round.
- **The phase must wait.** Meters with a turn are 3% of a roster, and uploads close with 1.5% pending. Their round key alone takes over a minute, after which they look like dropouts. So the check-in says that it is a
  turn, and the uploads stay open for it. Dropouts make that the whole window.
- **Check-in must wait too.** Once 480 broadband meters took under a second, it closed before any NB-IoT connection was open, in two of three rounds of `narrowband_turns.toml`. A window that permits turns now keeps it open for 8 s.
- **A late turn is no weak uplink.** A meter stays out for a day if its upload needed over twice the time that the phase gave it, which is true of any turn that starts near the end. Only the window now limits such meters.
- **Turns need a window of six minutes.** With the default five, they would lengthen every round of a mixed fleet from under four minutes to over five. Any meter can claim a turn, and so hold
  such a window open; that costs only time.

## Measurements

| Single runs on a busy machine | Turns | Fetching the models before, s | Round, s | Receipts: NB-IoT | LTE-M | Broadband |
|---|---|---|---|---|---|---|
| `scenarios/narrowband.toml` | Together | 217 | 531 | 30.3% | 99.7% | 99.8% |
| | Staggered | 216 | 528 and 532 | 32.0% and 32.2% | 99.7% | 99.8% |
| | The overrun, with a speedup of 1.7 | 195 | 617, which **fails** the limit of 600 | 40.4% | 99.7% | 99.7% |
| | **The overrun, with 1.6** | 204 | 570 | **38.0%** | 99.7% | 99.8% |
| `scenarios/narrowband_halves.toml` | Together | 212 | 559 | 40.2% | 99.9% | 99.9% |
| | Staggered | 216 | 529 and 532 | 45.0% and 43.6%, which miss the goal of 50% | 99.7% | 99.8% |
| | Half the spacing, with a speedup of 1.4 | | 531 | 46.0% | 99.7% | 99.8% |
| | The overrun, with 1.7 | 204 | 575 and 576 | 51.3% and 51.4% | 99.7% | 99.8% |
| | **The overrun, with 1.6** | 206 | 568 | **50.3%** | 99.7% | 99.8% |
| The same with 2,000 online meters, 30% of them on NB-IoT | Together | 203 | 545 | 37.6% | 99.4% | 100% |
| | Staggered | 201 | 556 | 52.5% | 99.4% | 99.8% |

The second staggered runs counted the NB-IoT meters that were charged without a receipt, dropouts aside: 68 with all coordinates and 56 with half. Today's rule left 81 and 21, which is **worse with all coordinates**.
The speedup of 1.7 was chosen on half of the coordinates alone. With all, it admitted more than the segments carried, and the stall rule waited 50 s beyond the overrun for them. The result is that sensitive to this constant.
Only the last two rows differ in nothing but the turns. They overstate the gain, because so small a roster has 11 KB less per meter, and the staggered round's uploads stalled only 25 s after the window.

With staggered turns in `scenarios/narrowband_turns.toml`, the number of the 120 NB-IoT meters without any receipt fell to 66, 18, 1, 1 and 0 in the first five of its eight rounds, and to 61, 11 and 0 in a second run. With simultaneous turns, that took six. With the overrun and a speedup of 1.7, it fell to 51, 4 and 0.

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
