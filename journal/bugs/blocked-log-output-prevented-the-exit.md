# A blocked log output prevented a server's exit

**Found by** the author of [the log's queue](blocked-log-output-stops-the-event-loop.md).

**How it showed.** With a full pipe as standard error, a server closed its listeners after SIGTERM and never exited. One that had failed never exited either, so nothing restarted it.

**Cause.** The flush of the queue had no timeout. The program's last error message was written directly, and would have blocked next. A meter had both faults too.

**Fix.** A flush waits for 10 s, and the error message of a server or meter passes through a queue. Other commands still wait for their reader, which may be a pager.

**Cost.** The lines that the output has not taken by then are lost. A write that the kernel cannot interrupt, as on a frozen file system, still delays the end of the process, and so does the stack of a panic.

**Tests.** `TestServerExitsWhileItsLogOutputIsBlocked` hangs without the fix. `TestFlushOfABlockedOutputTimesOut` checks the time.
