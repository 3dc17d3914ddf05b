# The TypeScript client was charged for uploads that could not arrive

**Found by** a developer who compared the two clients.

**Cause.** It ignored `Upload-Ms`, so it encrypted after the window's end, after a seal during a slow download of the key, and on a link that could not carry the upload in time.

**Fix.** It estimates the upload's time from the key's download. If that misses the deadline, or the download took over 6 s, it posts a probe as the Go meter does, and skips the round uncharged unless the upload then fits.
The estimate covers only the ciphertext's body, and not the client's own computation. An ordinary round has no further request.

**Tests.** `deadline.test.ts`.
