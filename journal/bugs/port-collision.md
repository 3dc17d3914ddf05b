# Local clusters took each other's ports

**Finder.** A model that ran several simulations and tests at once. A restarted server found its port taken.

**Cause.** A port was tested once, and nothing held it before its server started or while that server was down.

**Fix.** A process reserves blocks of 50 ports with a UDP socket on each block's first port, which the kernel frees when the process ends. It costs one
descriptor per block. A program that takes no such reservation can still take a port.

**Test.** `TestUnusedAddressIsReservedAgainstOtherProcesses`.
