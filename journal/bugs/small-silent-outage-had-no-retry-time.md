# A silent outage that left 4% missing was cut off after 20 s

**Found by** a run of `scenarios/silent_outage.toml` on an idle machine.

**How it showed.** A quarter of the meters were away for 25 s, but only the slow ones lacked an upload. 25 of 600 were charged without a receipt.

**Cause.** The quiet period was the longer of 20 s and the roster's 12 s, although absent meters need their retry time after the outage.

**Fix.** If over 3% are missing and over 0.5% are silent, the two are added, up to 40 s.

**Test.** `TestUploadCloses`, and the scenario.

**Cost.** Up to 20 s in a round that has silent meters and lacks 3 to 7% of its roster.
