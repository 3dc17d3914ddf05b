# A recovery kept a seed that preceded the copy's keys

**Found by** a tester of the authority's copies, by reading, and shown by an independent reviewer.

**How it showed.** The authority signed task 2. A copy from before it then enrolled a meter, with the message that it serves on committees from task 2. `authority recover` wrote task 2 again.
Whoever supplies such keys knows the seed, and can choose keys that its draws select.

**Cause.** A credential is eligible from the number that its directory signs next, and the other copy had used that number.

**Fix.** The recovery signs the policy as a new task if that policy draws any enrollment which may be later than its seed. Enrollments are known to be earlier only if they preceded the copy's last policy, and that policy is an ancestor of the recovered task.
Comparing the counts of enrollments was rejected, because equal counts do not show equal keys. For that reason the case without further meters in `TestRecoveryAdmitsTheCopysEnrollmentsUnlessTheyHaveOutgrownThePolicy` now expects a new seed.

**Cost.** A copy that was taken between an enrollment and the next task, or that has signed a policy of its own, also gets a new task, whose first round waits an hour if it is sampled.

**Open.** Until that task is published, the credentials are eligible under the running one, because the copy's files equal those of a current directory. A fleet that has outgrown the policy keeps the seed until its own task is signed.

**Tests.** `TestRecoveryReplacesASeedThatMayPrecedeTheCopysKeys` and `TestKnownIssueCopyEnrollsKeysAfterTheirSeed`.
The new condition also held in the only case that tested the older one, for excluded meters. A reviewer removed that one without a failure, and added `TestRecoveryAdmitsEnrollmentsThatOutgrewOnlyTheCopysPolicy`.
