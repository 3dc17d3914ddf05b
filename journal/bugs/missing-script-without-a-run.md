# A missing script is found without running the learner

**Finder.** An independent reviewer of the limits. [The first fix](missing-script-was-charged.md) leaked, and was undone.

**How it showed.** A meter with `--learner 'python3 missing.py'` was charged for empty updates. If the whole fleet has that fault, training halts after three rounds. If only some gateways have it, they spend their whole budget.

**Cause.** The kernel executes the interpreter, so the check of the start passed.

**Fix.** If the program is Python, Node.js or a shell, and its first operand can only be the script's path, the check opens that file. If it is missing or unreadable, the meter is `misconfigured`.

**Why it leaks nothing.** The result is a function of the command line and of the existence and permissions of one file, which is the learner's code. The check reads no byte of it and waits for no process.
Whenever it fails, the interpreter would have run none of the learner's code, so no behaviour of a learner can turn a file of the home into an absence. The existence of the program was already public in the same way.
No other argument is examined, because `python3 learner.py charger.csv` names a file that only some homes have.

**What stays open.** Once the learner's code runs, no check of today's learners is safe. Take a learner A that fails at a missing module, and a learner B that fails at a missing log of the charger, in a home without one.
Both fail to open a file and exit, with any request or none. A check that keeps A out therefore keeps B out in that home. In a home with the log it must either let B join, which is the leak, or hide the log, which keeps a working learner out everywhere.
An unknown model is alike, since only the learner's exit shows it. A fix needs a new version of the learner's protocol, with a marked request that a learner promises to answer without the home's files, and a way to declare that support without running.
`TestKnownIssueLearnerThatAlwaysFailsPassesTheCheck` shows this rest.

**Cost.** One `open` per round.

**Test.** `TestCheckStartFailsIfTheInterpreterLacksItsScript`. Its six commands with a missing script fail without the fix, and the others must pass the check.
