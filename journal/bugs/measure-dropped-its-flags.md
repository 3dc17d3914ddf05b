# `operator measure` dropped or ignored its flags

**Finder.** An independent tester of the demand. After a pause it used the defaults, which gave 49% of the load. Corrected flags exited 0 without effect, and a continuation was refused for the default period.

**Cause.** A request could not tell a flag from a default, and the coordinator either discarded its record or replaced the stored one.

**Fix.** The command fills absent flags from this year's record, which also stores the round count. The coordinator applies all parameters or refuses the request. More rounds after a complete measurement now need `--round-count`.

**Test.** `TestMeasureKeepsTheFlagsThatAreNotGivenAgain`, `TestOtherParametersTakeEffectOrAreRefused`.
