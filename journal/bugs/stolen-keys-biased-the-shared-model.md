# Stolen keys biased a long task through the shared model

**Finder.** A reviewer of the documented limits. As many keys as the bound permits raised the error of a task of 240 rounds by 6 to 7%, against 1 to 2.5% in release 7ec67bb.

**Cause.** A valid upload adds ten clip norms to every slot. The shared model pooled all of that, and the small groups' differences followed it at their full rate, until all meters had left for one slot.

**Fix.** A slot whose gradient exceeds its noise and the other slots [has less influence](../dishonest-meters.md#limiting-a-slots-influence) on the pooled gradient, on its difference and on the shared rate.
The same attacks now cost 0.1 to 1.3%, and the worst that was found against the rule costs 2.3%.

**Cost.** None was measured in honest training: the error of `learned.toml` without encryption changed by -0.0006 to +0.0003 in four seeds. No format changed.

**Test.** `TestDishonestSumsInSmallSlotsDoNotReverseTheSharedStep` and `TestDishonestSumsShortenTheSteps` fail without the fix. `TestNoiseAloneLimitsNoSlot` checks that noise does not trigger it.
