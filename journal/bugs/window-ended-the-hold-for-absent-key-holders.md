# The upload window ended the hold for absent key holders

**Found by** the author of [the quiet period after the window](window-ended-the-wait-for-absent-meters.md), and reproduced by an independent tester.

**How it showed.** A quarter of 400 meters were cut off for 100 s, 12 of them before their upload, and all servers lost power at that moment. With a window of 45 s, the round was published
with 388 receipts in both runs, and those 12 stayed charged. With a window of 5 minutes it had 400. The same happens under any window if the uploads flow until its last 2 minutes.

**Cause.** After a restart or a deferral, only the key holders' missing polls show [such an absence](absence-without-socket-evidence.md). Their hold was limited to the window, because stolen key holders can renew it.

**Fix.** The hold passes the window until the uploads have stalled for 2 minutes, at the rate that the quiet period allows after the window. The deadline of turns still limits it. Both runs now publish 400 of 400.

| Option | Result |
|---|---|
| Limit the hold by the last uploads | Chosen. Stolen key holders still end at second 300 in virtual time, if the others have uploaded early |
| Limit it to 2 minutes after the window | Not built: stolen key holders would get those minutes in every round, and a later absence would get none |
| No limit | Not built: about ten stolen key holders could hold every round for 45 minutes |

**Cost.** If over 13% are missing or absent for good, the seal follows the last uploads by 2 minutes, also after the window: 410 s instead of 304 s in virtual time. The longest quiet period is 270 s as before.

**Test.** `TestAbsentKeyHoldersHoldTheUploadsAfterTheWindow` in `internal/server/coordinator` fails without the fix in five of its six cases, and the sixth is a control.
`TestRepeatedAbsencesDoNotOutlastTheWindowWithoutUploads` and `TestAbsentKeyHoldersDoNotExtendTheDeadlineOfTurns` check the limits.
