# A late row of 00:00 moved to the next day

The spool's model test found this. A row of 00:00 between two rows of the same evening counted as 24:00.

It now does so only if each neighbor lies on its own side of that midnight. `TestLateMidnightRowKeepsItsDate` shows it, and the model test sends such rows.
