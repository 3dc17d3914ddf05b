# A simulated fault never started after a pause of the key holders

**Finder.** An independent model that checked the promises under random faults. With seed 702, `simulate` called its run invalid because a fault that
was due at 52% of the releases never started.

**Cause.** The load processes and the injector both ignored the messages of members that a fault had cut off, although those reach the coordinator
once the fault ends.

**Fix.** The load processes report them, and the injector counts them at the end of the fault. A first attempt changed only the injector, and seed 702
failed as before. Servers and meters are unchanged.

**Test.** `TestMessageOfAPausedKeyHolderIsReported` and `TestMessagesOfPausedMembersCountOnceThePauseEnds`.
