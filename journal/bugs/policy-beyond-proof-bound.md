# A policy could permit more proof attempts than the soundness covers

**Finder.** An independent model that reviewed the repeated upload proof. With 300,000 meters online and 240 participations, `plan` accepted a policy
whose error was 2^-19.3 per task.

**Cause.** Only the documents stated the limit on attempts.

**Fix.** The policy check refuses it. The cost is that such a fleet gets at most 142 participations per task. The check cannot know the replica count
or the restarts, and assumes three and none.

**Test.** `TestPlanRefusesMoreProofAttemptsThanTheSoundnessCovers`.
