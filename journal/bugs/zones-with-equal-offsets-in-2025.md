# Zones with equal offsets in 2025 shared their hours

An independent reviewer found that the settings ID covers a zone's offsets of 2025 only. After a change from America/Mexico_City to America/Regina, 120 hours of June 2022 stayed in use, each an hour late.

A new ID would have hidden every released history, and would change with each update of the zone database. So the ID stays, and format 2 of `history` records the offsets of the stored hours. Those in which the current zone differs move
to an unused series, which can be adopted and returns with its zone. Last rows with other offsets are not joined. Hours of format 1 count as read in the zone of the first start after the upgrade.
`TestHoursOfAZoneWithOtherOffsetsAreKeptButNotUsed` and `TestLastRowsOfAnotherZoneAreNotJoined` show it.
