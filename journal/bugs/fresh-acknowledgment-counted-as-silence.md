# A fresh acknowledgment counted as silence

**Found by** a review of the load path.

**How it showed.** Of 40 clients that downloaded the bundle at 24 kbit/s, only 8 stayed pending.

**Cause.** The kernel reports a silence of zero within the jiffy of an acknowledgment, and zero also meant that there was no socket.

**Fix.** An open socket's silence is at least 1 ns. All 40 stay pending.

**Test.** `TestSilenceIsZeroOnlyWithoutASocket`.

**Cost.** None.
