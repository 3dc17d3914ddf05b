# A shard outage of 30 s cost the TypeScript client its round

**Finder.** The model that fixed [the same bug in the Go meter](long-outage-before-upload.md), by reading the code.

**Cause.** After 30 s of failures, the client returned to its configured servers and started the round again. That discarded the randomness of its check-in, so it missed the round, without a charge.

**Fix.** From the check-in to the round key, it repeats the failed request as long as the configured servers announce the same round, task and shard index. It still takes the shard's addresses from that announcement.

**Cost.** The update stays in memory during the outage.

**Test.** The cases about a shard outage in `recovery.test.ts`.
