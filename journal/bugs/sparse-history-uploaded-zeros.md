# One row with last year's date made a meter upload zeros

An independent model that tested the clients found this. With seven days of readings and one row dated a year earlier, 12 of 20 meters were charged for an empty update. The learner drew its
32 days from the whole span, and often drew only empty ones.

It now draws from the days that have a reading. A history without empty days gets the same draws as before. `TestSparseHistoryAlwaysGivesAnUpdate` shows it.
