# A slow meter was charged in every short round

An independent model that tested the clients found this. Beside 420 fast meters, one with an uplink of 32 kbit/s was charged and not counted in 5 of 5 rounds.

**Cause.** A meter remembered its rate only after 8 s of transfer, and the upload phase closed after 7.5 s.

**Fix.** The meter also counts *late* uploads, whose phase closed without them before the announced deadline. After two without a receipt in between, it stays out for a day or
until the next task. An upload with a sign of an outage or an overload counts half. If the next bundle has the same step, the round may have been abandoned for the whole fleet, and the count is discarded.
The ledger's format is unchanged: the exclusion is a rate with a phase time of zero, and a restarted meter derives the count from its last outcome.

On the real programs, the meters at 24 and 32 kbit/s were charged twice and then stayed out (one run).

**Rejected.**

| Option | Why not |
|---|---|
| A lower minimum for the rate | One late start would keep a healthy meter out for a day |
| Adding up the transfer times of several rounds | It misses a meter that is cut off before its ciphertext, and one that needs between one and two upload phases. The ledger has no field for the sum |
| Counting every upload without a receipt | Two long outages or two abandoned rounds would keep the whole fleet out |

**Cost.** A slow meter still pays for two rounds, and then for one a day. A healthy meter stays out for a day if it is late twice in a row, for example in a slow replica's queue, or if short outages cost it four uploads
in a row. After a restart, any earlier upload without a receipt counts as the first late one.

**Tests.** `TestMeterThatIsLateInShortRoundsStaysOut` and `TestOnlyRepeatedLatenessKeepsAMeterOut`.
