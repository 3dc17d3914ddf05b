# A meter that restarted with an invalid flag kept its expired secrets

**Finder.** It was known from the work on the meter's fixes, and an independent tester of those confirmed it.

**Cause.** Only the daemon erased them after a failed start, and a flag error comes before it.

**Fix.** After any failure of the meter command, both programs parse `--state` alone and erase its expired secrets, if the directory is this user's and no meter runs in it.

**Tests.** `TestMeterWithAnInvalidFlagErasesExpiredSecrets` and `TestRunWithAMissingLearnerErasesExpiredSecrets`.
