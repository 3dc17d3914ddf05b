# A slow download of the round key counted as a dropout

**Found by** an independent tester of the core, on real TCP links.

**How it showed.** 20 of 420 meters shared 140 kbit/s. The round was sealed while their keys were in transit, and all 20 were then charged.

**Cause.** The key fits the send buffer, and a replica counted acknowledgments only for 32 s after its last write. The meter trusted the deadline in the key's header, however old that was.

**Fix.** A meter is pending while further segments of its key arrive. After a key that took over 6 s, it asks for the phase and the deadline again. All 20 now get a receipt.

**Test.** `TestTimeoutOfAConnection`, `TestMeterChargesOnlyIfItsUploadFitsTheOpenPhase`.

**Cost.** One small request for a meter below about 50 kbit/s.
