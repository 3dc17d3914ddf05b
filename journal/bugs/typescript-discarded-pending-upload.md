# The TypeScript client discarded a pending upload after any final status

An independent model that read the client's code suspected this. A 400 for an announcement, as from an upgraded server, removed the pending upload, and with it the
only way to recover a receipt that the shard had issued.

Only a 404, 409 or 410 for the record or the ciphertext now ends the upload. After any other status the command exits with 1, and the next run asks again.
`test/recovery.test.ts` shows it.
