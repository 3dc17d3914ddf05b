# A meter that was just installed exceeded 32 MiB

**Finder.** A model that reviewed the tests. The memory test exempted the sum of meter and worker if the program file had just been written. That sum
was 34.6 MiB.

**Cause.** The kernel caches a written file in folios of 2 MiB and maps each as a whole, so nearly all of the program stayed resident.

**Fix.** At its start the meter flushes its program file, unmaps it, and evicts it from the page cache. The pages return from the disk in small
folios. Evicting only after the meter's `exec` of itself failed in 15 of 25 starts, and in none after a wait of 50 ms, probably because the old
address space still maps the file. The meter therefore also evicts before the `exec`. The sum is now 26.3 to 29.5 MiB in 12 runs. Each start reads up
to 20 MiB from the disk again.

**Test.** `TestMeterStaysWithinMemoryLimit`, without the exemption.
