# Readings were shifted in time

## How it showed

An independent model that tested the readers found six files that were read at the wrong time: an offset in a title, hour numbers from
0 with two tariffs, two registers beside a start column, times such as `00:59:59`, and the date `26/03/10`. It also suspected NEM12
files from Western Australia, which were two hours early.

## Cause

Each case had a default that the file contradicted or left open.

## Fix

A title whose zone conflicts with `--time-zone` is refused, and the whole file decides the numbering. The registers, the inclusive ends and
dates whose last field changes most often are refused until a flag decides. So is a NEM12 file from Western Australia. A first fix read it in UTC+8,
but no available specification confirmed that offset. The state's NMI ranges were checked against a public list.

## Cost

A register beside a start column now needs `--timestamps`. [Short files with a leading two-digit year](short-file-year-first.md) needed another fix.

## Test

`TestHoursAreNotShifted` and `TestNEM12InWesternAustralia` in `internal/forecasting/readings`.
