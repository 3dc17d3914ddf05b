# A witness counts only in a separate tmpfs

**Problem.** A witness lets a restarted replica skip the rejoin rule. On the data volume it is restored together with an old copy, which it then vouches for. That replica and a lagging one
form a majority without a confirmed command. Clusters on one machine had their witnesses beside their data.

**Design.** A witness proves that a disk is complete only in a tmpfs that does not hold the data directory. Elsewhere it is still written, because a witness
that is ahead of its disk proves a loss wherever it is.

**Options.** These were compared on paper.

| Option | Why not |
|---|---|
| Refuse the configuration | Released configurations, and containers without a mounted tmpfs, would no longer start, although the rejoin rule makes them safe |
| Require only another device | A machine's volumes are often restored together |
| Record the file's inode and change time | That finds a copied file, but a volume snapshot restores both |
| Record the mount's ID | Each start under systemd has a new mount namespace, and some file systems roll back while mounted |

**Cost.** With a witness on a disk, every restart needs all members. Clusters on one machine now use `/dev/shm`, with a random name, so that a new cluster
in an old path does not take the old witness for a loss. `blindcohort cluster` removes them when it exits, so a copy of its directory shares no witness either.

**Limit.** A snapshot of a running virtual machine restores its tmpfs and its boot ID too.

**Test.** `TestMemberRestoredWithItsWitnessWaitsForTheOnlyCopy` failed without the rule, for a volume on a disk and for one in a tmpfs.
