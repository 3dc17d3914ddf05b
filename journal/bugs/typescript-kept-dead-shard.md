# The TypeScript client kept dialing a shard that had moved

An independent model that tested the clients found this. After the shard was rebuilt at new addresses, a running `contribute` dialed only the old ones until its timeout, because it never
returned to `--server`.

After 30 s without a successful request it now starts again from those addresses, as after a restart. A client that has checked in and not encrypted therefore misses that round, without a charge.
`test/recovery.test.ts` shows it.

The first version also counted failures between successful requests. A link that kept breaking would then have used up the attempts of the proof, which `test/upload.test.ts` now checks.
