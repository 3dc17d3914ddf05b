# Reactive, net and total channels were added

## How it showed

An independent model that tested the readers got 68.107 kWh instead of 26.698 with a `Reactive Import` channel, and double the total
with a net channel or with phases beside their sum.

## Cause

Any name with a word for import was added. Only the word "total" showed an overlap.

## Fix

Reactive and apparent channels are skipped. Demand, a net channel beside others, a channel whose name extends another's and whose values fit into it, and values that equal
the sum of the other channels need a channel flag.

## Cost

`Consumption` beside `Controlled load consumption` now needs `--import-channel` if it is mostly the larger, because it then cannot be told from a total beside one of
its circuits.

## Test

`TestOverlappingChannels` in `internal/forecasting/readings`.
