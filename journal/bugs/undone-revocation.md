# A task from an older copy of the authority undid a revocation

Two independent models found it, one that tested the operator's tools and one that tested privacy. They revoked a meter, published the list, restored the
authority's directory from before the revocation, and renewed the lease. `operator task` exited 0, and the revoked meter checked in.

## Cause

`CheckTaskSuccession` compared only the lists' sequence numbers, and accepted equal ones.

## Fix

The coordinator and both clients refuse a list that lacks a revoked meter, and a second task under the same two sequence numbers. Log entries of earlier releases replay under the old rule.

A refusal alone would have stopped the deployment at the end of its lease. The first idea for a remedy, to revoke the meters again, fails in two ordinary cases: the copy does not know a meter that was
enrolled later, and its sequence numbers and budget epoch can be any distance behind. So `operator save-task` writes the cluster's task, and `authority recover` merges it into the directory. The task has the authority's own
signature, so a breached server cannot add a revocation that way.

## Tests

`TestClusterRefusesListThatDropsRevocation`, the case "later list without the revocation" in `internal/tests/adversarial`, and two cases in the TypeScript client's `protocol.test.ts` fail without the fix.
`TestOlderCopyOfAuthorityRecovers` runs the remedy after five kinds of divergence.

## Cost

`simulate --cluster` used to empty the list at the start of each run. It now revokes nobody on a cluster that it did not start, and refuses a cluster that has revoked one of its meters.
