# Unusual titles with a summer zone are refused

An independent model that tested earlier fixes found this. `Time in EST (EDT from March to November)` is refused.

## Cause

Its first words state standard time.

## Fix

**This bug is open.** Narrowing the pattern again would misread `Time in EST` silently.

## Test and cost

`TestKnownIssueUnusualSummerZoneTitleIsRefused`. The file needs `--skip-rows`.

**Later.** [Six fixed rules](../six-reader-rules.md) removed the known issue and its test. The refusal is intended, and `TestUnusualSummerZoneTitleNeedsAnOption` follows its advice.
