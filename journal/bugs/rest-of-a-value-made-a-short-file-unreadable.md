# The rest of a value made a short file unreadable

**Finder.** An independent model that reviewed [the fix of split values](split-value-stayed-in-the-history.md).

**How it showed.** A truncation inside a row's last value left a first line such as `00`. The real meter refused the file until it had 20 rows, and lost all its hours if it was rotated before that.
With a tear inside the timestamp, it lost only the torn row.

**Cause.** [A line counted as torn](torn-first-line-after-a-truncation.md) only if a separator followed its first token. This one was an unreadable row instead, of which a file may have one in twenty.

**Fix.** A first line that is the rest of a value counts as torn.

**Test.** `TestRestOfTheLastValueDoesNotMakeAShortFileUnreadable` fails without the fix.

**Cost.** None.
