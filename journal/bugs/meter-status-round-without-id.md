# `meter status` listed a round without an ID

**Finder.** An independent model that tested the operator's tools. After the upgrade, it printed rows that read "round failed".

**Cause.** A failure outside any round has no round ID, but had the same label.

**Fix.** Its label is `outside a round`.

**Test.** `TestMeterStatusLabelsAFailureWithoutARound`.
