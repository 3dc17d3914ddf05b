# After `simulate --cluster`, the cluster refused the authority's next task

An independent model noticed it while reading the code. The simulator signed its task with the root key, but did not record it, so `authority task` reused the sequence number: "task 1 already has a different policy".

The simulator now records its task as `authority recover` does, and warns if the directory is not writable. `TestMachinesShareARunningCluster` signs and publishes a task after its run, and fails without the fix.
The cost is that the simulation's policy replaces the test authority's latest one, as it does on the cluster.
