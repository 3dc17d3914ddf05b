# A receipt that the meter recovered was never written

An independent model that tested the clients found this. It stopped a meter while the answer to its ciphertext was in transit, and started it after
the round. The shard sent the receipt again, but the round got no receipt file, no log line and no row in `meter status`. Killing 280 meters during the
endorsement and the decryption lost 5 of 560 receipts in the same way.

## Cause

The ledger holds one receipt, and the daemon copied it to a file only when `Participate` returned. That call went on to the next round after it had
resolved an earlier upload, and the next receipt replaced the first. For a key holder or a verifier, it also returned long after the receipt.

## Fix

`Config.OnUploadEnd` is called as soon as the ledger holds an upload's outcome, and again before every later round. The daemon then writes the receipt and
the row, and does the same at start-up. If that fails, the meter joins no round, so the ledger never replaces a receipt that has no file. `meter status` also
lists the ledger's last charge, as `pending` while its outcome is unknown.

Writing the file before the ledger was rejected: a failed write would leave the receipt nowhere, and a shard does not keep it for good.

The TypeScript client writes the file before it ends the upload, and did not have this bug.

## Tests and cost

`TestStartSavesReceiptOfLedger`, `TestEveryChargedRoundIsListedOnce` and `TestMeterJoinsNoRoundBeforeItsReceiptIsRecorded`. There are no more writes
than before, but a verifier makes two of them before its role instead of after it.
