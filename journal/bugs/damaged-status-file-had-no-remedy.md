# A damaged status file had no remedy

**Finder.** An independent tester of the clients. With a damaged `home.json` or `rounds.json`, `meter status` named only the file.

**Cause.** It returned the decoder's error.

**Fix.** The error says to delete the file, which the meter writes again.

**Test.** `TestListProblemsMatchesTheStatusCommand`.
