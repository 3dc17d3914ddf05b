# Two TypeScript clients on one directory overspent the budget

**Finder.** An independent model that tested the clients.

**How it showed.** Two overlapping `contribute` commands, as a timer starts them, got two receipts. The state had one charge. The README only warned of this.

**Cause.** Each process saved its whole state from memory, so the second one undid the charge of the first.

**Fix.** A process writes through its own subdirectory. The next one removes that before it reads the state, so every later rename of the first fails. The update file may now also start with a byte order mark, which had cost a round's budget for zeros.

**Options.** Node.js has no `flock`. A file with a process ID stays locked after a reboot reuses that ID, and a socket's path has at most 107 bytes.

**Test.** `a second contribute takes over from one that waits for ...` at three steps of a round, and `an update file may start with a byte order mark`.

**Cost.** A takeover between the check-in and the encryption misses that round, uncharged.
