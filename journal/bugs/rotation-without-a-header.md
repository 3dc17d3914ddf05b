# A rotation without a header stopped the history

**Finder.** Independent models that tested the files and the clients.

**How it showed.** After `copytruncate`, the meter reported `readings_unreadable`, and stored no hour until the logger restarted. Leading zero bytes, from a logger without `O_APPEND`, were taken for UTF-16.

**Cause.** Each load needed the header, which a logger writes once.

**Fix.** The worker stores the titles and the header in `history-header`, and uses them for a file that has no row of names. Any sign of other columns makes it forget them, and so does an erasure, since a title can name the occupant. Leading zero bytes are skipped.

**Options.** A flag with the column names would leave the default broken. Adding the header to `history-tail` would change a released format.

**Test.** `TestFileWithoutAHeaderContinuesUnderTheLastOne` and `TestErasureRemovesTheStoredHeader`. `TestOutdatedHeaderIsNotUsed` and `TestHeaderOfTimestampsIsNotReused` guard against wrong hours.

**Cost.** Each load reads the first 64 KiB twice. A file whose header this release has never seen stays unreadable.
