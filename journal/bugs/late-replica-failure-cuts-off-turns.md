# A replica's late failure cuts off charged turns (open)

**Found by** an independent tester of the core on real TCP links.

**How it shows.** The failed replica's meters send their uploads again. On a narrowband link that takes one to three minutes, and the [deadline](../deadline-of-turns.md) is at least a twelfth after the window.
In `experiments/turns`, a failure at second 380 of 480 leaves 1.6% of the turns charged without a receipt, and up to 5.6% with two channels and meters that join without a turn. A failure at second 110 leaves none.

**Cause.** Only one replica has the bytes of an unfinished upload, and the charge precedes them.

**Options.** None was found that needs no new protocol version and keeps the other promises.

| Design | Obstacle |
|---|---|
| [Charge last](../review-of-limits.md#a-link-that-slows-down-after-the-charge) | The signed record, with the encrypted counts, opens the proof and admits the ciphertext. Another order is a new wire version |
| Replicas copy unfinished uploads to each other | It needs a new replication message. The proof's 41 KB depend on one replica's seeds, so they would still be sent again |
| The meter sends to two replicas | It halves a segment's receipts |
| A turn is charged only if its upload fits twice | In the model, a failure at second 380 still cuts off 0.1 to 0.9%, and receipts fall from 32.6% to 26.4%. The model is about five points above `narrowband.toml`, which would fail |
| The deadline waits for resends | It breaks the ten minutes |

A window of six minutes leaves about 160 s of reserve instead of 40.

**Test.** `TestKnownIssueTurnsThatAreStillSendingAtTheDeadlineAreCutOff`.
