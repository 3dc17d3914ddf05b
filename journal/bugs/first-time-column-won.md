# Of several time columns, the first known name won

**Finder.** An independent tester of the file readers.

**How it showed.** All without a warning:

- A forecast archive with `time` and `valid_time` was published under the dates of its model runs.
- With `time` in UTC beside `local_time`, the readings were two hours early.
- A `timestamp` that equals `interval_end` was read as the start.
- Weather with `date,hour,minute` averaged four energies instead of adding them. Beside an unknown time column, six night hours counted as a day, and `0,missing` counted as 0 °C.

**Cause.** Each reader took the first name of a list, and never looked at the columns that it had passed over.

**Fix.** Columns with equally good names must state the same time in every row, or the file is refused with both names. A column that is named as the start still decides against a plain `timestamp`, which often is the end.
A start that equals the end in every row is refused. The weather reader applies a `minute` column and quality columns, and refuses different energies for one timestamp, and times of day in a column that it does not know.

**Tests.** `TestTimeColumnsMustAgree`, `TestTimestampThatEqualsTheEndIsNoStart`, `TestStatedColumnsAreApplied`, `TestStatedColumnsThatCannotBeAppliedAreRefused`.
