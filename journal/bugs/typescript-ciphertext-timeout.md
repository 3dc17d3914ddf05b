# The TypeScript client waited up to a minute for a silent replica's ciphertext

**Found by** a developer who compared the two clients.

**Cause.** Node.js cannot see acknowledgments, so the ciphertext was exempt from a charged meter's limit of 10 s. Its timeout doubled with those of all other requests, so after an outage one silent replica could outlast the seal's 20 s.

**Fix.** The limit also applies to the ciphertext, and doubles only from its third timeout on. The 20 s hold for at most two silent replicas, so a third timeout shows a slow link.
On such a link, the timeouts are 4, 8, 10, 20 and 40 s instead of 4, 8, 16, 32 and 60 s, and each replica keeps the bytes that it has.

**Test.** "a charged meter limits the ciphertext's timeout until three transfers have timed out" in `slow-replica.test.ts`.
