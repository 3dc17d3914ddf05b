# An outage of the uplink outlasted the upload window

**Found by** a tester of the core, who tried to falsify "a receipt is never lost". With 200 of 400 meters receipted and the others charged, all packets between the meters and the servers were dropped for 390 s.
The round was refused after 300 s for too few uploads, so 200 receipted updates had no result and 400 meters had paid for nothing. No disk was lost, and the round's timeout was 55 minutes away.
A window of 60 s and an outage of 130 s repeated it. With the servers also off, that outage ended with 400 of 400.

**Cause.** The round's clock excluded only the outages that servers see in each other. Every rule that waits for absent meters ends with the window, so the window's end sealed the round
while no key holder was reachable. That breaks the promise that a round below quorum waits, and gains no time, because the next steps need those key holders.

**Fix.** During the uploads, the time in which fewer than 60 key holders [poll the coordinator](busy-key-holders-held-the-uploads.md) is an outage: the window pauses, and the phase is then held for the meters' backoff. That time still counts toward
`round-timeout`, so a committee that is lost for good ends its round. `status` names the key holders meanwhile.

| Option | Result |
|---|---|
| Pause the window without a quorum | Chosen. Outages of 390 s at 50% of the receipts, and of 130 s at 75% with a window of 60 s, end with 400 of 400 |
| Also hold the phase for the time before its first upload | On a starved host, the first polls came late and would have delayed the seal of a healthy round |
| Only withhold the seal | Meters that are not charged yet would be told of 15 s, and those on slow links would withdraw |
| Pause the timeout too | A lost committee would take the share lifetime of two hours, whatever the operator has set |
| Never refuse before the timeout | A fleet that has really lost a third of its roster would idle for an hour in each round |

**Cost.** If a meter is missing and the quorum was absent, the seal follows its return by the usual hold, at most 110 s for a small fleet. A committee that is lost for good during
the uploads ends its round after an hour without the minimum, and after 105 minutes with it, instead of about 65.

**What remained.** A round was still refused, with its receipted updates, if 60 key holders stayed reachable while over 30% of the roster missed the window. It [now waits](window-ended-the-wait-for-absent-meters.md) until its deadline.

**Test.** `TestUploadWindowExcludesTheAbsenceOfTheKeyHoldersQuorum` in `internal/server/coordinator` fails without the fix in five of its six cases. The sixth is the control with exactly 60.
