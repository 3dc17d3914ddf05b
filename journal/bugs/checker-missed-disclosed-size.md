# `check` passed a result that disclosed a thin slot

**Finder.** An independent model that tested the operator's tools. It edited a history so that the result had the size, loss or count of a refused slot,
totals in a refused round, or an empty roster, which skips the checks of the noise and the gate. `check` passed each.

**Cause.** Only a total's values counted as a disclosure, and the outcome and the roster were not compared with the rest of the result.

**Fix.** Each of those is a violation. This costs nothing.

**Test.** Five cases in `internal/simulate/checker/checker_test.go`.
