# A report or a forecast could overwrite its command's input

**Finder.** An independent model that tested the clients gave the lead, from reading the code. A test then showed it for `evaluate`, and for two more commands.

**Cause.** `evaluate` compared its paths as text, so an absolute path or a link passed the check, and the report replaced the readings. `meter` did not compare `--forecast` with `--readings` at all,
and `simulate` emptied a scenario that `--report` named.

**Fix.** The three commands compare the files' inodes. A file that does not exist yet is compared by its name and the inode of its directory.

**Cost.** None. An output that names another kind of input, such as the trust file, is not checked.

**Test.** `TestOutputThatNamesAnInputIsRefused`.
