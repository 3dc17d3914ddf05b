# Review of the operator's fixes

An independent tester read the fixes to the operator's and the authority's tools, the coordinator's clocks, panics and the shard's archive. It ran the unchanged programs on three loopback hosts, with one shard. Each scenario ran once.

## What held

| Scenario | Result |
|---|---|
| Upgrade from 39375743 at step 3 of 3, with a revoked certificate and 420 meters of that release. Then a task that is signed again, an older backup, a rebuild and `--train-further` | 4 rounds had every receipt. The step and the spending carried over, old backups were replaced only by descendants, and the rebuilt cluster refused the revoked certificate |
| 440 meters: two rolling restarts in one round, the leader's machine silent, its replacement pending while the next leader was killed, and the completed replacement | 4 rounds were published with every receipt, and 8 sampled receipts verified |
| A sampled task for 1,000 meters, with one machine silent from a pause on | 3 rounds had every receipt, and none waited for sleeping meters |
| About 4,000 requests with random parameters and bodies to the public routes, and 1,800 to the operations ports, during those scenarios and a halt | No panic |
| 8 spellings of an integer flag | Each is decimal or refused |

Wrong clocks, a change to daylight saving time, the end of a lease, `add-shard` during a round, centroids and an archive of 500,000 receipts were only read.

## Finds

Four are fixed: [a halted measurement](bugs/halted-measurement-needed-a-training-round.md), [`--discard-models`](bugs/discarded-models-skipped-the-pause.md), [expiring certificates](bugs/certificates-expired-without-a-warning.md) and
[a lasting warning](bugs/keyring-warning-outlasted-its-remedy.md). Four others are [known issues](../docs/known-issues.md). The first was shown only by its test, and the rest also on the programs. Three were [fixed later](authority-copies.md), in other ways than this table expected.

| Issue | What a fix needs |
|---|---|
| A copy of the authority admits an outgrown fleet | A credential that names a value which every later task must carry. That changes the credential and the meters' check |
| A copy's revocation by name misses a certificate | A certificate that names its revocation's nonce instead of a keyring's number, and a rule for merging two copies' nonces |
| The proved bound is unknown after an unpublished task | A task that states the largest budget of its epoch, which changes the policy format |
| A reinstalled machine accepts revoked certificates | Nothing closes it. `add-shard` could send the last published keyring, but the machine is exposed from its start |

## Changed tests

| Test | Verdict |
|---|---|
| Two timed tests of `internal/replica` run alone | Their limits and workloads are unchanged |
| Two others retry `ErrUnavailable` | They still require every acknowledged key, and a retired ID must now get a final refusal. They no longer notice one transient refusal, which the interface permits |
| The hello's version | It must exceed the released one. The refusal of an older peer is still checked |
| `TestMisbehavingMetersDoNotStarveTheRound` | Its connection limit rises only by the resends that occurred, within the admission's own allowance. Without resends it is unchanged |
| Training steps, the lease and the replacement's guard | The product's rules changed on purpose, and the tests have more cases |
