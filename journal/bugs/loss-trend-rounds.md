# The trend of the loss disagreed with the table

**Finder.** An independent model that tested the dashboard. The sentence gave 10.8% between two named rounds, and the table 9.0%.

**Cause.** The sentence compared means of up to three rounds, but named one round at each end.

**Fix.** It names the rounds of both means. It costs nothing.

**Test.** `TestTrendNamesEveryRoundThatItCompares`.
