# Busy key holders kept the uploads open

**Found by** a tester who reviewed [the pause without key holders](uplink-outage-outlasted-the-window.md). No release has this bug.

**How it showed.** Of 400 meters, 4% dropped out, and half ran for only 3 s of every 11. All 384 uploads had arrived after 30 s. The phase, whose window had 60 s, was still open when the run ended after 335 s.
Before that change, it closed after 20 s.

**Cause.** A key holder counted for only 6 s after each poll, so each pause was an outage. An outage adds 2.25 times its length to the hold, which drains only between outages, and which
the window did not limit. Only three quarters of `round-timeout`, 45 minutes, would have ended the phase.

**Fix.** A member counts toward the quorum for 20 s after its poll, which is also the stall that a seal with 5% missing needs. The hold of longer and repeated absences ends
at most one outage's longest hold after the window. The same run now seals after 23 s.

| Option | Result |
|---|---|
| Count a member for 20 s, and limit the hold | Chosen |
| Only limit the hold | Not built: such a round would still take its whole window and 110 s, plus the pauses |
| Add no hold | Not built: the uploads would close before the meters return from a long outage |

**What held.** With 30% of the key holders absent, the uploads took 15 s, also with meters of release 39375743 or with a silent failure of the coordinator's leader, as without a fault.
With a round trip of 3.5 s they took 33 s, and 38 s before that change. The deadlines of the share lifetime count from the round's opening, and no pause moves them.

**Cost.** The first 20 s of an outage count toward the window, instead of 6 s.

**Test.** `TestIntermittentQuorumDoesNotStallTheUploads` in `internal/server/coordinator` fails without either part of the fix.
