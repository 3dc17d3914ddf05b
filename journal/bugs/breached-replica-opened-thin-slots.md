# A breached replica got a group under 200 decrypted

**Finder.** An independent model that audited the privacy promises, with a test against real key holders.

**How it showed.** A replica admitted one stolen key's ciphertext without its proof. The ciphertext added -280, 45 and 245 to the counts of
groups of 280, 199 and 0 meters. The sum of the counts stayed plausible, and the key holders released the last two groups.

**Cause.** Only the admitting replica verifies the upload proof, and the gate trusted the counts that this proof bounds.

**Fix.** Each record carries the same noised counts under a second encryption, with a [range proof](../../docs/spec/counts.md) that the range verifiers check.
A slot passes only if both counts reach the threshold. The counts need not be equal, so one stolen key cannot void a round.

**Tests.** `TestAuditGateRefusesThinSlotsWithBreachedReplica` fails under the seeded bug `gate-without-proved-counts`, which removes the second
comparison. The other tests of `internal/tests/adversarial/countgate_test.go` add all tolerated stolen keys, 17 stolen verifiers, and 19 stolen key holders with
a breached coordinator. `TestInconsistentCountsDoNotVoidTheRound` covers a stolen key without a breach.

**Cost.** The wire version and the policy format rose to 4, so every meter must be upgraded and a new task signed. A meter moves 2.3 KB more.
A range verifier downloads 1,476 bytes per meter instead of 369, for a range of half the size. A home's group now also rests on the decisional
Diffie-Hellman assumption.

**Rejected designs.** [count-gate.md](../count-gate.md#a-breached-replica) compares the gates, [count-proof.md](../count-proof.md) the proofs, and
[count-records.md](../count-records.md) the ways to carry them. [count-proof-review.md](../count-proof-review.md) is the review.
