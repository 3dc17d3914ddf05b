# Quality columns voided the wrong value, or none

An independent tester of the spool and the readers found that `wind_quality` voided the temperature of a weather file, and that `forecast --total` took `0,missing` for a total of zero.

A weather column that names another quantity now rates no value, and a total with a faulty quality is missing.
`TestQualityColumnRatesOnlyTheQuantityThatItNames` and `TestPlaceholderWithAFaultyQualityIsNoTotal` show it.
