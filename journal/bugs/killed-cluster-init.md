# A killed `cluster init` could not be repeated

An independent model that tested the operator's tools killed it at a rename. The repetition took `trust.pem` for a complete cluster.
A marker file now holds the arguments until the end, and permits the same command again. Test: `TestKilledClusterInitCanBeRepeated`.
