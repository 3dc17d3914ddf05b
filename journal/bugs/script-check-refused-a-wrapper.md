# The check of the script refused a working wrapper

**Finder.** An independent model that reviewed [that check](missing-script-without-a-run.md).

**How it showed.** The program of `--learner 'bin/python learner.py'` was a shell script that changed the directory before it ran Python. A meter of 39375743 accepted that command. With the check, it was `misconfigured` and joined no round.

**Cause.** The program's name alone made it an interpreter, but a wrapper can resolve the path in another directory or in a container.

**Fix.** A missing script is no error if the program starts with `#!`. That depends only on the program's file, which the kernel has always read for the check.

**Test.** `TestCheckStartFailsIfTheInterpreterLacksItsScript` has such a wrapper, which fails without the fix.

**Cost.** Behind a wrapper, such as one of pyenv, a missing script is charged as in 39375743.
