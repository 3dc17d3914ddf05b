# Repeated titles with several cells were refused

## How it showed

A model that filed the readers' issues reported that a file was refused if its repeated titles had more cells than its header, as
`Readings for Monday, January 12, 2026` has.

## Cause

A title with several cells had to equal the first one exactly.

## Fix

Titles are compared without their dates, totals and page numbers. Ignoring all digits was rejected, because the section of another
account, or of register 2.8.0, would then be added.

## Cost

It costs nothing for other files.

## Test

`TestRepeatedTitlesWithMoreCellsThanTheHeader` in `internal/forecasting/readings`.
