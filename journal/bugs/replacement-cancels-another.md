# A second replacement silently cancelled the first

**Found by** an independent model that tested the operator's tools, on the real programs.

**Symptom.** `replace-replica 3` retired the learner of an interrupted `replace-replica 2`, whose repetition then failed.

**Cause.** Any request superseded a pending learner.

**Fix.** A request supersedes the pending one only if it names the same old member or the same new one. The second case keeps a wrong old ID correctable. Any other request is refused, with the remedy.

**Test.** `TestReplacementOfAnotherMemberDoesNotCancelAPendingOne` and `TestPendingReplacementCanNameAnotherOldMember` in `internal/replica/simulation`.

**Cost.** One read barrier per request, so that an outdated membership causes no refusal.
