# Meters with a weak uplink

## Problem

A meter judged its link by its downloads. One with 2 Mbit/s down and 4 kbit/s up joined every round, was charged, and needed six minutes for
an upload. Phases no longer wait for a few such meters, so each would spend its whole budget without one receipt.

## Decision

The meter remembers the rate of an upload that got no receipt, in its ledger. Only this design was built.

- **The announced window is no guide.** It is five minutes, and uploads close after tens of seconds. The meter compares the time that it would need with
  twice the time that it had in the last round, and with the window.
- **Bytes written are no measure.** The kernel accepts tens of kilobytes at once, which take such a link minutes. The meter subtracts what the server's side
  had not acknowledged when the connection closed. The offsets that a replica confirms were no alternative: they move in TLS records of 16 KiB, each of which
  takes this link half a minute.
- **An outage must not count.** A rate needs 8 s of transfer and 1 KiB, and the time that the meter had includes any outage until it learned the outcome.
- **The rate expires** after a day and with a new task, since only an upload can show that a link has improved. A weak meter thus pays once a day.
- **It is saved when a transfer fails,** not with the outcome, which a meter may learn only after a reboot.

## Measurement

One simulation had 1,500 meters, of which 30 had an uplink of 4 kbit/s and the others 100 kbit/s. The first round had all 1,500 in its roster and 1,470
receipts, and its uploads closed after 13 s. The second roster had 1,477 meters. I stopped the run there, and did not check which meters stayed out, or why
seven more did not; so short a phase is close to the 8 s that a rate needs. The simulator's links have no send buffer, so the subtraction of unacknowledged bytes was not
exercised on a slow link.
