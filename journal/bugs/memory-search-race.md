# The search of a child's memory failed now and then

**Finder.** The continuous integration. On a loaded machine, `TestErasureLeavesNoSecretInMemory` once failed with an input/output error from the
child's `mem` file.

**Cause.** That error means that a listed mapping was gone when it was read. The child's other threads ran on during the search. The likely one is an
exiting thread of `secret.Do` that frees a stack, which was inferred and not observed.

**Fix.** The parent stops the whole child during the search, so no mapping can change. It still reads every writable mapping. The product is
unchanged.

**Test.** No test provokes the race.
