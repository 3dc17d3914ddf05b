# The manual did not say that learners get rounded weights

**Finder.** An independent model that tested the files.

**How it showed.** The initial weights `[7.9, 0.01]` arrive as `[7.875, 0]`.

**Cause.** A bundle has 8 bits per weight, with one step for each block of 32.

**Fix.** docs/learners.md says so, with this example. The encoding is part of the wire format.
