# Days without readings counted as days without load

**Finder.** An independent tester of the demand. With 90 days of readings, `groups` gave 6.0 kWh a day instead of 12.8, and `forecast` fell to zero in other seasons. A day far colder than the measured ones was silently clamped.

**Cause.** The ridge penalty pulled the missing days toward the group's profile, which is zero in the first round, and no upload said which days a home had.

**Fix.** A home keeps its own level and uploads its gaps. The estimate corrects for them, and `forecast` refuses an unmeasured season or temperature. [The decision](../profiles-of-short-histories.md) has the costs. Shards refuse the check-in of an earlier meter, which is therefore not charged. Earlier measurements cannot be repaired, and are read with a warning.

**Test.** `TestHomesWith90DaysGiveTheirSeasonAndNoOther`, `TestAQuarterOfHomesWithGapsBiasesNoSeason`, `TestShortHistoriesGiveTheDemandOfASyntheticFleet`, `TestNoiseIsNotAmplifiedByUnseenWeather`, `TestLoadProfilesReachTheOperator`.
