# `Load kW Hour Avg` was read as an energy

An independent tester of the spool and the readers found that this name, which 39375743 read as kW, had become kWh when more spellings of that unit were added. Quarter-hours were four times too high.

`kW hour` beside a word such as `avg` or `demand` now needs `--unit`. `TestHourBesideAPowerNeedsAUnit` shows it.
