# A long line or a killed spooler ended the live readings

**Found by** an independent tester of the clients.

**How it showed.** The source got a broken pipe, and the meter went on without readings or a problem.

**Cause.** The spooler exited at a line of over 64 KiB, and nothing replaced it.

**Fix.** A long line is skipped. The meter keeps standard input open, and replaces a crashed spooler inside the next refresh window. An unlinked file, which the meter never reads, gives the replacement the header, and says whether it starts inside a line.

**Test.** `TestStreamsContinueTheFile`, `TestKilledSpoolerIsReplacedAndGetsTheRestOfTheInput` and `TestReplacementContinuesTheStreamAtAWholeLine`.

**Cost.** Until the replacement, the rows wait in the pipe. Those in the killed process's memory are lost.
