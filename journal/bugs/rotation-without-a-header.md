# A rotation without a header stopped the history

**Finder.** Independent models that tested the files and the clients.

**How it showed.** After `copytruncate`, the meter reported `readings_unreadable`, and stored no hour until the logger restarted. Leading zero bytes, from a logger without `O_APPEND`, were taken for UTF-16.

**Cause.** Each load needed the header, which a logger writes once.

**Fix.** The worker stores the titles and the header in `history-header`, and uses them for a file that has no row of names. Any sign of other columns makes it forget them, and so does an erasure, since a title can name the occupant. Leading zero bytes are skipped. A test with power cuts then lost two hours: the restarted logger wrote its header below eight rows, which passed for titles. The stored header now applies to such rows too.

**Options.** A flag with the column names would leave the default broken. Adding the header to `history-tail` would change a released format.

**Test.** `TestFileWithoutAHeaderContinuesUnderTheLastOne`, `TestRowsAboveARepeatedHeaderAreNoTitles` and `TestErasureRemovesTheStoredHeader`. `TestOutdatedHeaderIsNotUsed`, `TestTitleWithATimestampIsNoRow` and `TestHeaderOfTimestampsIsNotReused` guard against wrong hours.

**Cost.** Each load searches the start of the file for its header several times. A file whose header this release has never seen stays unreadable.
