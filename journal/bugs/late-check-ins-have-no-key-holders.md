# Meters that check in late have no key holders to show their absence

**Status.** Open.

**Found by** an independent model that tested [the hold after the window](window-ended-the-hold-for-absent-key-holders.md).

**How it showed.** A quarter of 400 meters were cut off for 100 s, 12 of them before their upload, and all servers lost power at that moment. These are runs on real servers:

| The absent quarter checked in | Its key holders | Receipts |
|---|---|---|
| 4 s after the others, in two runs | 0 in the run that was counted | 388, sealed after 22 s |
| With the others on a busy machine, in two runs | 11 and 12 | 388, sealed after 22 s |
| 2 s before half of the fleet, in two runs | 30 or more | 400 |
| 4 s after the others, and no server restarted | Not counted | 400 |

**Cause.** [The hold for absent meters](absence-without-socket-evidence.md) takes the key holders for a random sample of the roster. The coordinator draws them as soon as it has 100 tickets, so that they deal during the check-in.
They are therefore a sample of the first meters. A slow network can both check in late and fail as a whole, and the documented chance of 1 in 480 did not hold for it.

**Options.** These were only argued, and no fix was attempted.

| Option | Cost |
|---|---|
| Draw the key holders when the check-in closes | The dealing no longer overlaps the check-in, and slower meters become key holders |
| After a restart, count every meter with an upload that does not poll, and not only as many as are ineligible | Meters that run one round send no poll, so they would hold such a round for 2 minutes |

**Test.** `TestKnownIssueLateCheckInsHaveNoKeyHolders` passes while the bug shows.
