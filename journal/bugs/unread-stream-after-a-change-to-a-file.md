# A change from standard input to a file lost the unread rows

**Finder.** An independent model that tested the clients.

**How it showed.** A day of rows had arrived since the last refresh. After a restart with a file, the history had 48 of 72 hours, without a warning.

**Cause.** A meter with a file merged only the spool of `AddReadings`.

**Fix.** A new worker also merges the stream's rows that follow the last stored hour, and joins the last ones with the file. That needs no record of the merge, and undoes no correction. Unread corrections of earlier hours stay in the spool.

**Test.** `TestUnreadRowsOfAStreamCountAfterAChangeToAFile`.

**Cost.** Each new worker of such a meter reads the unmerged segments, normally up to 2 MiB.
