# A change of zone at the upgrade ignored the last offset

**Finder.** A reviewer of the known issues. Hours that 39375743 had stored in Mexico City in June 2022 stayed in use in Regina, an hour off.

**Cause.** Format 1 has no list of offsets, and the absent list counted as a match, although that format records the offset at its last reading.

**Fix.** If the zone has not had that offset between the last stored hour and now, it is another zone. Only the hours of 2025, whose offsets the settings ID covers, then stay in use. The others form an unused history, and return with the old zone or `--adopt-history`.

**Test.** `TestZoneChangeAtTheUpgradeUsesTheLastOffset` and `TestUpgradeInTheSameZoneKeepsEveryHour`.
