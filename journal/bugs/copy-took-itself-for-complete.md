# A restored authority took itself for complete

**Found by** independent testers of the authority's copies, as three bugs that [earlier fixes](../authority-copies.md) had left open.

**How it showed.** A restored backup signed a policy that was too small for meters that it lacked. It enrolled keys that were eligible under a task whose seed was already public.
It revoked a name without covering the certificates that followed a lost revocation with a later clock. No command warned.

**Cause.** The copy's files equal those of a current directory, so it took every change that it lacked for nonexistent.

**Fix.** The file `fingerprint` has the inode numbers, sizes and change times of the directory's other files, and is rewritten with each of them. A directory whose fingerprint differs or is missing is a copy, also after a restore
in place or of a single file.

| A copy | Before `authority recover` | After it | After `--assume-complete` |
|---|---|---|---|
| Extends the lease, revokes meters and certificate files, issues certificates | Yes | Yes | Yes |
| Records enrollments | No | Yes | Yes |
| Issues credentials, signs a policy, rotates the receipt key, revokes a name | No | No | Yes |

Recording is separate from issuing, because the lost enrollments must be repeated before the confirmation, and the copy cannot tell their files from new ones.

**Cost.** The upgrade has one more step, and a recovery one more command. A directory also counts as a copy after a move to another disk, after `chown`, `chmod` or a backup by hard links, after a power cut between a change and
its fingerprint, and after each mount of a file system without stable inode numbers. The flag is then needed again. Each change syncs one more small file.

**What remains.** The fix is a refusal: no file tells a copy that it is complete, so the operator must. A disk image has the original's fingerprint, and an original does not learn that its copy has signed.
All three bugs still show in those cases, and with a wrong confirmation. A recovery that must renumber its policy also needs no confirmation, and could admit meters that were enrolled under a lost, unpublished and larger policy.
That last case is argued from the code.

## Fixes that need no operator

These were only argued.

| Bug | Option | Why not |
|---|---|---|
| Uncounted meters, public seed | A credential with the fleet's size and its time of enrollment | It is exact, and needs a new credential format, at which [released meters stop](../authority-copies.md) |
| | Each enrollment signs a task file, whose list number its credentials demand | The meters would no longer contribute at once. One number cannot order two branches: as a count, a copy reaches it by enrolling as many others, and as a time, by enrolling one |
| | Each task names its enrolled meters, like a pilot's | A task has at most 16,384 ranges, and every enrollment would need a new policy |
| Missed certificate | Any other number for the revocation | The lost directory and its copy can have equal files and clocks, and the copy's number must exceed the one that the same input gave the other |
| | Revoke a name for good, and renew under another, as [the review](../review-of-limits.md) proposed | The copy does not know the name that the lost directory chose, so it misses that certificate again |
| | A certificate lists the nonces of its name's revocations, and any other revocation covers it | It needs no clock, but a verifier has equal input when the certificate is the newest and its own keyring is from the lost branch. The cluster would then refuse the operator's renewed file, which `operator save-task` needs. Released meters would ignore the list |

## A lead that was no bug

`findLastEarlierSequence` keeps the seed of a recovered task without a chain, although such a task cannot show a fork. Those policies are obsolete: no meter checks in under one, and no coordinator opens a round, so the next round needs
`authority task` and its new seed.

**Tests.** `TestCopySignsNoPolicyBeforeItsConfirmation`, `TestCopyIssuesNoCredentialUnderAPublicSeed`, `TestCopyRevokesOnlyFilesBeforeItsConfirmation`, `TestFilesThatAreRestoredInPlaceCountAsACopy`,
`TestReleasedDirectoryCountsAsACopy`, `TestUndoneTaskKeepsTheStatusOfTheDirectory` and `TestRestoredAuthoritySignsOnlyAfterItsConfirmation`. The earlier tests of copies now confirm theirs, so they test an undetected one. So do
`TestKnownIssueCopyShrinksThePolicyBelowAnUnknownEnrollment`, `TestKnownIssueCopyEnrollsKeysAfterTheirSeed` and `TestKnownIssueCopyWithAnEarlierClockMissesARenewedCertificate`.
The check that a refused command changes no file compares only the fingerprint's status line, because an undone change has a new inode.
