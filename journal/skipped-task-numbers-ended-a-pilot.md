# Skipped task numbers let an older copy raise the budget and end a pilot

**Finder.** An independent model that tested the operator's fixes. A copy with task 1 recovered a trust file and rotated its receipt key, which signed its old policy as task 4.
The cluster ran task 3, a pilot, and accepted it: epsilon rose from 30 to 60 for all meters. If the fleet had outgrown the policy, `authority lease` still signed a task under a retired key,
and `authority enroll` made meters eligible for the committees of lost tasks.

**Cause.** [An earlier fix](retired-key-covered-recovered-tasks.md) numbered new tasks above every retirement, and so above policies that the directory had never seen. `CurrentTask` had no check.

**Fix.** No number is skipped. `StartTask` and `CurrentTask` refuse a number for which a retired key is valid, and ask for the cluster's task. `authority enroll` calls `CurrentTask` first.
`StartTask` still records its policy, so the manual's repetition works for a rebuilt cluster. Skipping only in `authority task` was rejected, because one signature would still have sufficed.

**Test.** `TestRecoveryFromATrustFileDoesNotSupersedeALostPilot` and `TestRecoveredRetiredKeyCoversNoNewTask`.

**Cost.** With only a trust file, the operator repeats `authority task` once for each lost number, and further if meters ran a later task, such as that of the lost rotation.
A copy that does so against a running cluster still catches up with it, which is a known issue.
