# A pause of TCP sealed the uploads on charged meters

**Found by** an independent tester of the core, who could not explain it.

**How it showed.** 40 meters shared 640 or 2,000 kbit/s. The round was sealed shortly before their ciphertexts ended, and 18 to 40 had no receipt.

**Cause.** Each upload overflowed its queue of 30 KB, and lost about 20 segments. Samples of the sockets at 640 kbit/s then showed no packet at all for 10 s, on all sampled connections at once. At 280 kbit/s, a sender had a round trip of 25 s and a
retransmission timeout of 70 s. A replica gave a meter up after 6 s.

**Fix.** [Sealing on the roster](../sealing-on-the-roster.md) already covered these runs: the meters reconnect after 10 s, and 9% of a roster are awaited for a minute. Between 1.5 and 3% had no such period. If over 0.5% are silent,
the uploads now stay open until 20 s after the last byte of the last large set of pending meters. Such meters all finish together, so more than 1.5% that are charged and pending also get the turns' twelfth beyond the window.
Segments that arrive behind a lost one count for as long as the replica waits for the body, instead of 32 s.

**Test.** `TestUploadCloses`, `TestTimeoutOfAConnection`.

**Cost.** Stolen keys that trickle hold the uploads for a twelfth longer. Silent dropouts already cost 20 s.
