# A running meter could miss the wait for receipts

**Finder.** The models that wrote and tested [that wait](loss-in-both-groups.md).

**Cause.** A meter presented its receipt only in its ordinary polls. Those pause for a backoff of up to 90 s, a timeout of up to 256 s or a return time of two
minutes. They stop while the meter serves as a key holder or a verifier, and they go to other servers after a fallback. The TypeScript client exited at its receipt.

**Fix.** The meter command presents its receipt from a goroutine of its own, at a fixed interval and with a fixed timeout for each replica. The shard's window is
computed from those two. The TypeScript client keeps polling with its receipt until the round ends. Capping each kind of pause was rejected: it misses the other
roles, and return times protect a crowded server. One interval of two minutes was rejected too, since a pilot would wait as long as the largest fleet.

**Test.** `TestMeterPresentsItsReceiptWithinTheWindow`, `TestKeyHolderPresentsItsReceiptUntilTheRoundEnds` and the TypeScript client's `presentation.test.ts`.

**Cost.** Each holder opens one more connection per interval until its round ends, which was not measured on a large fleet. The window grows from 60 s to 150 s
for the largest rosters. A forecast refresh can wait 8 s for an attempt. The TypeScript `contribute` runs until the round ends.
