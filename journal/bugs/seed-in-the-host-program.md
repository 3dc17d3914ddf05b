# The private seed stayed in an embedding program

**Finder.** An independent tester of the clients found it in the host's heap after `ListProblems`. `CreateKeys` also generated it there, against the package's promise.

**Cause.** Both called the daemon's code in the host's process, which does not erase its memory.

**Fix.** They run `status --json` and `init` in a child process, as `Run` runs the daemon.

**Cost.** A call of `ListProblems` takes 24 ms instead of 0.15 ms, and runs the host's `init` functions again. Their errors have the subcommand's text, and no longer wrap its cause.

**Test.** `TestHostProcessNeverHasTheSeed` searches a dump of the host's heap.
