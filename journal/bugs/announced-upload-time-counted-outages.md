# The announced upload time counted outages

**Finder.** An independent model that tested the core cut a shard off for the length of the upload window, before its slow meters had the round
key. They stayed out after the repair, although the uploads were open for another whole window. The round was refused with 160 of 320 uploads,
and those 160 meters were charged for nothing.

**Cause.** A replica subtracted wall time from the window, down to a twentieth of it. The coordinator counts only the time without an outage.
A meter skips the round if its upload does not fit the announced time.

**Fix.** The replica's `phaseClock` advances with the coordinator's polls that find it serving, by at most 2 s for each. That excludes a partition,
a pause and a shard without a majority. Sending the coordinator's own count would be exact, but would change the wire protocol.

**Test.** `TestAnnouncedUploadTimeExcludesOutages` got 15 s instead of 278 s without the fix. The original case, with a window of 60 s and links of
100 kbit/s, is now published with 316 of 320. Three of the other four were charged, and too late.

**Cost.** A replica that alone was unavailable announces too much time for the rest of that phase, as a restarted one always did. A slow meter that
starts late there can be charged without a receipt. An outage of another shard still counts as used time.

This fix caused [a regression](announced-upload-time-ignored-coordinator-outages.md), whose correction changed the rule and the test's values.
