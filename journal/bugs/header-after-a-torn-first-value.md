# A header after a torn first value made the input unreadable

**Finder.** An independent model that tested the clients and connectors.

**How it showed.** A logger with the columns `kwh,timestamp` stopped inside a value, and wrote its header again: `1.kwh,timestamp`. The meter refused the whole file, or the whole segment of standard input.

**Cause.** A prefix of a first value column may change its unit, as from `wh` to `kwh`, so every prefix counted as another header.

**Fix.** A prefix of only digits and decimal marks is a torn value.

**Test.** `TestHeaderAfterATornValueInTheFirstColumnIsSkipped`.

**Cost.** None.
