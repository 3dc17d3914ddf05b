# A dangling link passed the comparison of input and output

**Finder.** An independent model that tested [the comparison](output-overwrites-input-by-another-path.md) gave the lead, and a test confirmed it.

**Effect.** `meter` accepted `--readings` as a symbolic link to a `--forecast` that did not exist yet, so both flags named one file.

**Cause.** A dangling link leads to no inode, and was compared by its own name.

**Fix.** The output is compared with each path in the input's chain of links. `evaluate` and `simulate` share the check.

**Cost.** None. A link that changes after the start is not checked.

**Test.** The dangling links in `TestOutputThatNamesAnInputIsRefused`.
