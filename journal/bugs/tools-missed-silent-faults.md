# The project's tools could not see silent faults

**Found by** an independent tester of the clients' history, and a review of the load path.

**How it showed.** `simulate`, `tools/stress` and CI passed, although a silent outage [left up to 28% of a roster charged without a receipt](silent-faults-sealed-the-uploads.md).

**Cause.**

- `min_receipt_fraction` ignores a meter that a fault has disconnected when the uploads stop, so an early seal excused its own losses. `check_history` only counted them.
- The simulator's connection wrappers hid their sockets, so every kernel measurement was zero, and its meters had other timeouts than real ones.
- The stress tests' power cuts sent resets, and their meters had TCP keep-alive, which real meters lack.

**Fix.** The report counts every honest meter that is charged without a receipt, and `[pass]` can limit them. Links without a rate or RTT expose their sockets.
`silent_faults.py` drops packets instead. `check_history` limits those charges, and also checks the key holders' quorum before each receipt, denials of receipted uploads, the charge
of every outcome, the count in an unpublished round's summary, and that no round's end or totals are missing.

**Test.** `TestSilentOutageDoesNotSealTheUploads`, `TestChargesWithoutAReceiptAreCountedAndLimited`, `TestOnlyALinkWithoutEmulationHasSocketMeasurements`, and ten cases of `doctor_history.py`.

**Cost.** The outage test takes 27 s on two cores, of which 12 are idle. Meters on emulated links still have no kernel measurements.
