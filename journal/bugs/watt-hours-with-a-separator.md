# `kW·h` was read as kW

**Finder.** An independent tester of the file readers.

**How it showed.** A column `Energy (kW·h)` at 15 minutes gave a quarter of its energy, without a warning. So did `kW-h`, `kW-hr`, `kW.h`, `kW*h`, `kW hours` and `W·h`.

**Cause.** The pattern of a power accepted `kW` before any character but a letter or a slash.

**Fix.** Column names and unit cells reduce those spellings to `Wh` first. A power times anything else, such as `kW·min`, has no known unit and needs `--unit`.

**Test.** `TestSpellingsOfAnEnergyUnit`.
