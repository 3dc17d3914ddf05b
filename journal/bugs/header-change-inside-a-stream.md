# A header that changed inside a stream gave wrong hours

An independent tester of the spool and the readers restarted a logger inside the pipe. After `kwh` became `kw`, 1,805 of 2,400 hours were 60 times too high, and swapped columns changed the sign.
The segment with the second header was refused, but each later one started with the first header. A meter's file also skipped a second header whose time column had another name.

The spooler now starts a segment at each line that the reader takes for another header, and a file with one is refused. The spooler's CPU time for 400 days of minutes rose from 0.5 s to 0.7 s.
`TestOtherHeaderInsideAStreamStartsASegment` and `TestGrowingFileRefusesAHeaderWithAnotherTimeColumn` show it.
