# A refused `cluster init` left a cluster behind

An independent model that tested the operator's tools ran `cluster init` with an empty `task.bin` in the authority's directory. The command wrote the cluster, failed before it had recorded the addresses, and refused a repetition.

It checked the task file's path only after it had written the cluster, and now does so first. That fix was incomplete: a second model got the same result from a repeated host and from a full disk.
After any failure, the command now removes the files and directories that it has added. `TestRefusedClusterInitWritesNothing` fails without that, and the fix costs nothing.
The test also passes an IPv6 host in brackets, which was still listed as a bug but worked in 6d543f8.
