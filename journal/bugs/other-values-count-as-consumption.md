# Generation, gas, counters and error codes counted as consumption

## How it showed

An independent model that tested the readers found that `Net generation` had the wrong sign, that a title naming gas was ignored, and
that 4294967.295 entered the total. The model that listed the known bugs showed that a lone export column with an unknown name and an
even daily counter were misread, and that a home whose `type` is `Gas` was dropped, each with only a warning.

## Cause

The reader guessed where it lacked evidence.

## Fix

Each file is refused with the option that decides, and an error code is a missing value. A lone column is accepted if its name says
consumption or has only neutral words, since no list of export words covers every language. A counter is recognized by restarting near
zero about once a day, which most generated profiles do not.

## Cost

Valid files with an unknown column name, or with a profile that rises from zero through each day, now need an option.

## Test

`TestValuesThatAreNotConsumption`, `TestUnknownValueColumnIsReported` and `TestRegisters` in `internal/forecasting/readings`.
