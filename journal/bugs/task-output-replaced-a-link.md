# A signed task replaced a symbolic link

**Finder.** An independent model that tested the fixes of the operator's tools. After `authority lease -o LINK`, the link's target kept the old task.

**Cause.** The atomic write renamed a file over the link.

**Fix.** The commands resolve the path of an existing task file.

**Test.** `TestTaskOutputFollowsASymbolicLink`.

**Cost.** None.
