# A meter that refused an outdated lease waited for a day

An independent model that read the meter's code suspected this. After it had refused any task, a meter waited for the next task and asked again only every
24 hours. A later lease or revocation list, which mends an outdated one, is no new task, so the meter did not return within the documented three hours.

Only a meter that needs the next task now waits that way. The others ask at least every three hours, which stays below 1 MB a month.
`TestMeterThatRefusedOutdatedLeaseReturnsWithinThreeHours` shows both.
