# `evaluate` did not name its missing flag

**Finder.** A developer. Without `--report`, the command said only "the output path is empty".

**Cause.** The flag was not marked as required, so the check of the output file reported it.

**Fix.** The flag is required, and the error names it. That has no cost.

**Test.** `TestEvaluateExplainsRefusals` fails without the fix.
