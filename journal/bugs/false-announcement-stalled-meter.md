# One false announcement stalled a meter until its restart

An independent model that tested privacy found this. A replica answered one poll with bit 62 of the round ID set. After 780 s and a new task, the meter
still polled for the false round, and `meter status` reported no problem.

## Cause

The meter used the last announcement, which is not signed, as the lower bound of every later poll. The code that forgot a false announcement came after
such a poll.

## Fix

An announcement is a lower bound only if the meter has the bundle of its round. That alone was not enough: a meter that got the announcement between rounds
asked correct replicas for its bundle, and got 503 for ten minutes. After six such answers it now asks for another announcement.

The TypeScript client had the same bound, which lasted until its `--timeout`. It now uses the stored bundle's version, and so also downloads the bundle of a round
that it skips. `test/recovery.test.ts` shows that.

A bundle is not signed either. A false one can move a meter ahead within its task, which this fix does not change.

## Test and cost

`TestFalseAnnouncementHasNoLastingEffect`. A download that gets six answers of 503 starts again instead of resuming.
