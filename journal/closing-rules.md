# When check-in and upload close

## Problem

The released rules knew only the counts of check-ins, receipts and active uploads, and they failed in both directions.

- **They waited too long.** Uploads stayed open while more than 0.5% of the roster was active, so 1% of weak uplinks held every round for its whole window. The default schedule added
  at least 10 s to check-in and 5 s to uploads. Benchmarks hid that, because the simulator derived a schedule from arrival times that no operator knows.
- **They closed too early.** The upload window ended a phase in which receipts were flowing. The round was refused after every meter had paid for it.
- **Faults cost fixed delays.** Any replica that stopped serving, even for an election of 0.1 s, held the phase for 8 s, and again in each later phase.

## The rules

[architecture.md](../docs/architecture.md#when-a-phase-closes) states them. The shards now also count bundle requests, first proof attempts and the uploads that are about to
finish, so the coordinator can tell a dropout from a slow meter. The constants come from a fluid model with links, shared segments, dropouts and one killed replica. It has no
pauses, resets or return times, and its processor rates are those of the released code on one machine.

    go run ./experiments/closing -rules released
    go run ./experiments/closing -rules new -stall 2 -pending 0.05 -stop=false -finishing 0.001 -upload 0.001
    go run ./experiments/closing -rules new -stop=false -finishing 0.001 -upload 0.001
    go run ./experiments/closing -rules new -finishing 0.001 -upload 0.001
    go run ./experiments/closing -rules new

The table gives the second at which uploads close, over three seeds, and the lowest percentage of the meters without a dropout or NB-IoT that got a receipt. The new rules'
columns include the early sealed shares.

| Fleet | Released defaults | Stall timeout of 2 s | Of 1 s | With the abrupt end | With looser limits (shipped) |
| --- | --- | --- | --- | --- | --- |
| `reference` | 70.8-71.1; 100 | 64.4-64.7; 100 | 63.7-64.0; 100 | 62.4-62.6; 100 | 62.3-62.6; 100 |
| `uneven`, round 1 | 351.1-356.8; 98.76 | 53.9-57.6; 97.92 | 53.0-56.6; 97.92 | 53.0-56.6; 97.92 | 52.3-55.7; 97.86 |
| `field` | 256.4-264.5; 99.56 | 239.6-245.4; 99.56 | 239.6-245.4; 99.56 | 231.9-237.5; 99.53 | 222.5-225.4; 99.13 |
| Uniform over 5 s, on fast servers | 26.0-26.1; 100 | 19.2-19.3; 100 | 17.2-17.3; 100 | 17.2-17.3; 100 | 17.2-17.3; 100 |
| Uniform over 180 s | Abandoned | 227.8-228.2; 98.98 | 226.9-227.2; 98.97 | 226.9-227.2; 98.97 | 225.9-226.1; 98.89 |

**A stall timeout of 1 s.** The first design had 2 s, and let the quiet period grow from 5% of missing meters on. Starting at 1 s and 3.5% gives the same period above 5%, and
saves 1 s in each phase of a short round. No fleet of the model lost more than 0.02% of its receipts.

**The abrupt end.** A trace of the reference round on an overloaded machine showed the last receipt after 105 s and the close after 110 s, because the period is a twentieth of the
phase. That period suits the long tail of slow links, but a drained queue ends at once, and a large roster shows that within a second. Check-in did not get this rule: there,
meters that have not yet asked for the bundle are invisible, so a pause of one second could cost up to a fifth of the roster.

**Looser limits.** On three separate servers, whose network drops packets under load, one run kept its uploads open for 5 s after 98% of its receipts. A few hundred stragglers
exceeded the 0.1% that could be finishing, and their trickle exceeded the 0.1% of a stall. With 0.5% and 0.3%, two traced runs closed about 1 s after that point, and three runs had receipt fractions of
0.997 to 0.998. Other changes lay between those runs. In the model the price is at most 0.4% of the receipts, from meters that have already paid.

**A wrong guess about check-in.** It took 8.6 to 8.9 s on those servers although 90% of the meters had checked in by 5.3 s, and the stall rule was the suspect. A trace showed that the rule
added under 1 s. The rest were real arrivals, most of them after a TLS handshake that had timed out, so the rule was left alone.

**What it still misses.** If 7% of a fleet are much slower than the rest and all start at once, check-in closes without them. Such a fleet needs `check-in-minimum`.

One real run each of `uneven.toml`, reduced to 3,000 meters and one round, compares the commits before and after the rules. Both used the simulator's old schedule.

| | Upload phase | Round | Receipt fraction |
| --- | --- | --- | --- |
| Before | 319.9 s | 382.4 s | 0.9931 |
| After | 26.8 s | 91.6 s | 0.9905 |

## Delays after faults

The delay now runs from the replica's last good status, depends on how it failed, and ends when it serves again. A killed process costs 2 s, which normally overlap with the remaining uploads.
A status older than 0.7 s already counts as silence, because the poll's timeout of 2 s is longer than the stall timeout.

The reference round with 6,000 meters, with a server killed halfway through the uploads, ran alternately on both commits. The machine was heavily loaded by other jobs, so only
the last pair is informative: the upload phase took 15.6, 19.9 and 13.7 s before, and 16.1, 17.9 and 9.4 s after. A trace of a quiet run after the change showed the delay ending before the last receipt.

When a whole server was killed, the coordinator had a new leader 0.1 s after its connections closed. The shard's connection to the same machine was reset 1 s later, and its receipts paused for 1.3 s. An election
timeout below 0.9 s could save part of that. It was not tried, because two lost packets in a row would then cause an election under load.

A new leader used to restart the phase's window, so repeated elections could extend it without limit. It now inherits the phase's age, but at most half of the window, because
it cannot tell how much of that age was an outage.

## Meters that no server sees

An independent check found two rounds that closed while meters waited on dead connections. None of them was counted anywhere. In `server_faults.toml`, a replica
was cut from its meters for 3 s and still answered its peers, so check-in closed after 2.6 s with 0.886 of the fleet. After a real power loss of all servers, held
polls got no reset and timed out 0.2 s after the seal, which left 0.973. The slower rounds of the release had hidden both.

Waiting 12 s after every fault would add half to the round that matters most. So each rule needs evidence. In check-in, that is a replica with significantly fewer bundle
requests than its siblings, since meters choose among them at random. In the uploads, it is a recent fault together with more missing meters than dropouts explain.

The first version restarted the 12 s at every sign of a failover. The same check found that a healed partition gives such signs for a while, which held uploads open for
over 45 s. The wait now also ends 12 s after the last arrival.

## Replacing a committee

A committee that lost its quorum before the uploads held the round until its timeout of an hour. It is now abandoned after 15 s without any request of a key holder. A test that
withholds every acceptance gets the replacement, with no meter charged, and then a complete round. The timeout itself doubles with each replacement in a row. A pause between replacements would also
protect the round numbers, but a committee that is only slow would then never succeed. A replaced round counts toward `operator resume --rounds`: the state
cannot tell an exhausted allowance from a pause, and returning the round would override a pause.

## The default schedule

An empty state still starts with the released defaults, so that stored logs replay to the same state, and the leader replaces them with a command. Replacing each value that equals its
old default was rejected, because it would change schedules that an operator has reviewed.
