# A slow meter is charged in every short round

**This bug is open.** An independent model that tested the clients found it. Beside 420 fast meters, one with an uplink of 32 kbit/s was charged and not counted in 5 of 5 rounds.

**Cause.** A meter remembers its rate only after 8 s of transfer, and the upload phase closed after 7.5 s.

**Options.** None is built. A lower minimum would keep a healthy meter out for a day after one late start. A short measurement could count once it has repeated in the next round.

**Test.** `TestKnownIssueSlowUplinkIsChargedInEveryShortRound`.
