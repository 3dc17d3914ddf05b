# A key holder stayed stopped after an error before the uploads

**Finder.** An independent model that tested the fix for [a long outage before the upload](long-outage-before-upload.md).

**Effect.** After the coordinator had been down for over ten minutes between the check-ins and the deals, the round was abandoned for lack of deals, in three of three runs. Nobody was charged.
A failed write removed a single key holder in the same way.

**Cause.** Only the next call of `Participate` restarted a failed key holder. The current call still waited for the round key, which needs the key holders.

**Fix.** While the contribution runs, the meter restarts its key holder after 5 s. The delay doubles for errors other than an outage. The share lifetime still interrupts both roles.
A restarted key holder is canceled if the contribution ends without a receipt, because it would otherwise keep the meter from the next round for ten more minutes after a replacement of the coordinator.
The first attempt would have frozen the forecast for the whole outage, so refreshes now run during the delay, and the key holder waits for their window to end.

On the real programs, with 400 meters and every server killed for 690 s after the check-ins, the round was then published with all 401 receipts (one run).

**Cost.** During an outage before its upload, a meter with a ticket refreshes its forecast only every ten minutes. A restart may download the deals again. An error from which the key holder recovers is not logged.

**Tests.** `TestKeyHolderDealsAfterAFaultBeforeTheUploads` got no deal without the fix. `TestRestartedKeyHolderYieldsToIdleHandlerAndNextRound` checks the cancellation and the windows.
