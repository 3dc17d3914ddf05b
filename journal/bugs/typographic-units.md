# Some spellings of a unit were off by the interval

An independent tester of the spool and the readers found that `kW h` with a no-break or thin space was read as kW, and `kWh/h` as kWh. Quarter-hours were wrong by the factor 4.

The pattern now has every space and dash, `kWh/h` is a power, and `kW (h)` needs an option. `TestTypographicUnitsAndEnergyPerHour` shows it.
