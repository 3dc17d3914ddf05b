# A few released groups were scaled to the whole fleet

**Finder.** An independent tester of the demand's fixes. A group of 450 homes got 265% of its demand, and would have replaced last year's measurement.

**Cause.** The homes of refused slots were always counted among the others.

**Fix.** They are [left out](../profiles-that-are-refused.md#refused-slots) above 5%, and `forecast` then uses an earlier measurement or refuses.

**Test.** `TestOnlyHomesOfSmallRefusedSlotsAreCountedAmongTheOthers` and `TestUnreliableProfilesGiveNoDemand`.
