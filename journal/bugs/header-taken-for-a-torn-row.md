# Whole headers were taken for torn rows

An independent tester of the history streamed `timestamp,kwh` and then `date,time,kwh` or `start,end,kwh`. The search for [a header after a torn row](header-after-a-torn-row.md) removed the first name, and none of 96 hours was stored.
It also cut a repeated `"p1meter","timestamp","kwh"` after its digit, which cost 84 hours. A new first column, as in `meter_id,timestamp,kwh`, had always counted as a damaged header, and made the segment unreadable.

A line without a number now stays whole, unless the current first name follows its extra cells. Then the number of cells in the next row decides. A line that starts with the current first name is not cut after a digit.
A spooler that is killed between such a wider header and its first row still misses it. `TestOtherHeaderInsideAStreamStartsASegment` shows the fix.
