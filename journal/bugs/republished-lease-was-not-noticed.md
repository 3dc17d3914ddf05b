# Meters did not notice a republished lease

**Finder.** An independent model that tested the operator's procedures. After a recovery that had served an outdated lease for 170 s, most meters
checked in 81 to 91 s after the next round opened. The delay grew with the operator's response time, and the round did not wait for them.

**Cause.** A meter that had refused a lease slept without a request, so no server could wake or count it.

**Fix.** It polls for the next version, which a server holds while training is paused. If rounds run without the meter, it asks once in three hours. A
first attempt added that poll to the meter's usual retry every three hours, and took 1.3 to 1.4 MB a month. The poll now replaces all of those retries
but one a day: 0.38 MB during a pause, and 0.76 MB otherwise.

**Test.** `TestMeterThatRefusedOutdatedLeaseNoticesTheNextDuringAPause`.
