# A directive stayed on a slow relay

**Found by** an independent reviewer of [the directive's longer timeout](directive-timed-out-on-a-slow-link.md).

**How it showed.** Only the links from the coordinator's leader to the shard were limited, to 8 kB/s. Three new tasks reached the shard after 15, 14 and 3 s. Before that change, they took 7, 0.8 and 0.8 s.

**Cause.** The second attempt had no time limit. Its relay is a member of the shard, so it shares the slow link, and its success kept the later directives there. The fast relays in the coordinator were never tried.

**Fix.** The limit is lifted only when every path has failed within the last minute. The same run then took 7, 0.5 and 0.9 s.

**Cost.** If all paths are slow, a directive first wastes up to 2 s on each of them, which are five with three replicas per group.

**Test.** `TestDirectiveTriesEveryPathBeforeItTakesASlowOne`.
