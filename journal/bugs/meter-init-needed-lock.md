# `meter init` failed while the meter ran

An independent model that tested the clients found this. Repeating `meter init` exited with "locked by another process", because it took the directory's lock
even to read the keys. It now takes the lock only to create them, at no cost. `TestInitializeWorksWhileMeterRuns` shows it.
