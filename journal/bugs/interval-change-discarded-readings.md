# A changed `ReadingInterval` discarded unread readings

**Found by** an independent tester of the clients.

**How it showed.** After a restart with another interval, 1 of 721 confirmed hours was left.

**Cause.** A different header replaced the spool, whether or not the history had its rows.

**Fix.** The old log is folded into the table, in which each interval has its own length. The old log of a stream becomes a segment.

**Test.** `TestAddedReadingsMatchTheModel` changes the interval at random. `TestOtherHeaderKeepsTheEarlierRows` covers a stream.

**Cost.** One rewrite of the table per change.
