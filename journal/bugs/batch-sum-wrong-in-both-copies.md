# The same error in both copies of a batch's sum gave a wrong total

**Finder.** An independent model that seeded bit flips in a replica. It flipped the same bit in both copies, and a wrong total was published.

**Cause.** Both copies came from the same code and had the same bytes, so one stuck bit or one faulty instruction could change both alike. Key holders
check only the header of a sum.

**Fix.** After the digest is fixed, the proposer unpacks the sum's keys and bodies and subtracts every ciphertext, with other code and other
intermediate values. A remainder makes it add the batch again, and after three failures its meters go to another replica. A random linear checksum was
rejected: modulo a power of two it misses errors in the top bits half of the time. The cost is one more pass over each ciphertext. No check within one
machine can catch a ciphertext that is wrong during all three passes and right again for the final hash. That would need a signed homomorphic hash of
every body.

**Test.** `TestSumThatIsWrongInBothCopiesIsAddedAgain` and `TestReplicaWhoseSumsAreAlwaysWrongCommitsNone`.
