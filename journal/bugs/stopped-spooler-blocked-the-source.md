# A stopped spooler blocked the source

**Finder.** An independent model that tested the clients and connectors.

**How it showed.** After `SIGSTOP` to the spooler, the source of a real meter waited once the pipe was full, until someone continued that process. No row was lost.

**Cause.** The meter replaced only a spooler that had exited.

**Fix.** Every refresh window sends it `SIGCONT`. Until then, the pipe holds 64 KiB.

**Test.** `TestStoppedSpoolerIsContinued`.

**Cost.** One system call per window.
