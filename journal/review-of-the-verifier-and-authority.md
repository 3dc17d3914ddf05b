# Review of the faster verifier and of the authority's copies

An independent tester compared [the verifier](shared-moments.md) and [the authority](authority-copies.md) with commit e744b39b, and ran the real programs. No verdict differed, and no revoked meter or certificate was admitted.

## The verifier

One program with fixed randomness ran in both commits, with AVX-512, AVX2 and portable code, and in the new one also with AVX-512 without IFMA. All seven outputs were identical.

| Input | Count | Compared |
|---|---|---|
| Three rosters of each of 16 policies from `plan`, and three formats of policy version 2, in random order on shared pools. They have 300 to 1,200,000 meters and up to 45,001 values | 51 | |
| Honest, boundary, dishonest and mutated uploads | 1,530 | The bytes and the verdicts. Except for single changed bits, also the linear terms, their constant and the rows' values |
| Batches of up to 128 ciphertexts, each with 12 changed bits | 51 | The sums and the verdicts of their check |
| Rows of extreme elements, also with a repeated column | 600 | The rows' values |

The prover's timing test passed with all three kinds of code. By reading, the new kernels have no branch or address that depends on a row, and the evaluator erases its tile.
The check of the keys and bodies still shares no arithmetic with their sum. Huge pages were only read, and were in use in the runs below.

## The authority and the replacements

| Case | Result |
|---|---|
| 550 random sequences of up to 14 enrollments, tasks, pilots, revocations, rotations and recoveries, through the package | With the manual's order, no meter was refused wrongly, no task exceeded its limit, and no stated budget was low. The old code left a revoked certificate valid in one |
| Directories of all five releases with 3,500 meters, then an outgrowing file, a lease, a task and a recovery | Exactly the expected credentials were admitted |
| A cluster of 39375743, upgraded, with 5,424 enrollments and 424 running meters of both versions: an outgrown task, a pilot, revocations with a clock 10 minutes ahead, a recovery, a rotation and the whole fleet | Each of five rounds had exactly the expected receipts |
| Eight pairs of conflicting `replace-replica` commands within 0.3 s, half of them with a silent host | One command succeeded each time. In three, the lease's check refused the other |

**A copy that enrolls before its recovery** can issue credentials that refuse the recovered task, because they demand the whole fleet's number. The next task admits them, and the first credentials stay valid.
Raising the list in the recovery would also admit a file that had doubled the lost directory's fleet, so this stays.

The TypeScript client's timeouts were only read.

## Two changed tests

[The learner's test](bugs/learner-test-depended-on-noise.md) is stricter than before. Its step is 0.01 and the split's offset at most 0.0052, so only a wrong sign crosses the limit of -0.001. It passed 10 of 10 runs.

[The upload tests' cause](bugs/upload-script-met-an-honest-abort.md) is plausible, and was not reproduced in 564 attempts. In those, 43% of the candidate masks did not fit. With two groups of ten candidates, that ends one attempt in 2,400,
and about one run of the file's 35 attempts in 70. With the fixed bytes, three runs had the same commitments.
