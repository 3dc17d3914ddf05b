# A register that was logged every 10 seconds doubled the meter's memory

An independent model that tested the clients found this. With 120 days of two such registers, the meter and its worker had 71 to 75 MiB of anonymous memory. The
reader shortens the history to fit, but never below 60 days, which is 518,400 raw readings of each register.

Such a register is interpolated at the bounds of its intervals, so only the readings beside a bound or a decrease matter. A full channel now drops the others while the file is read,
and 400 days fit. `TestFrequentRegisterFitsMeterMemory` compares the hours with those of the whole file. The limit below which a gap counts as idle time depends on the mean step, and so rises for a
home that uses more than 2 kW on average.
