# ZIP members and Green Button blocks were dropped or mixed up

## How it showed

An independent model that tested the readers got one home of three from `readings.csv.1` and its neighbours, lost `m3.csv` as gas, and
got -23.358 kWh instead of 32.568 from two feeds that both define `ReadingType/1`. Daily reverse blocks vanished without a warning.

## Cause

Members were selected by extension or by their share of digits, all feeds shared one index of links, and the reason for skipping a
block was discarded.

## Fix

A member is data if its lines have cells with numbers, and a skipped one gets a warning. A link resolves in its own feed first. A
skipped block gets a warning, and refuses the file if its direction has no intervals.

## Cost

A backup such as `readings.csv.bak` in an archive is now read too.

## Test

`TestNoMemberOrBlockIsDroppedSilently` in `internal/forecasting/readings`.
