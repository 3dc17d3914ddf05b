# Part of an erased key share stayed on the stack of an exited thread

**Finder.** A model that ran the tests repeatedly. `TestErasureLeavesNoSecretInMemory` found the last 80 bytes of the key share in 2 of 305 runs.

**Wrong guess.** The test clones the share outside `secret.Do`, which could leave it in a live thread's registers. A signal to every
thread before the search copies those to memory, and it found nothing in 24 runs.

**Cause.** In 1 of 750 further runs the bytes lay in a compacted XSAVE area on a cached stack of glibc, between pointers into the dynamic linker.
A thread of `secret.Do` exits with secrets in its vector registers. The first exiting thread that overflows glibc's cache of stacks calls a function
that is bound lazily, and the linker saves all registers on that thread's stack before it binds it. So the leak was the meter's: up to one set of
registers per process, in builds with cgo, such as a plain `go build`. The static build that the README deploys has no dynamic linker.

**Fix.** The meter sets `LD_BIND_NOW=1` when it executes itself again. Clearing the registers instead would need assembly for each architecture.
The cost is that a few hundred functions are bound at start-up, which was not measured.

**Test.** `TestExitingThreadSavesNoSecretRegister` lets 16 threads exit in turn. It fails in 5 of 5 runs without the fix.
