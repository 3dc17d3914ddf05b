# A TypeScript upload test failed when an honest proof attempt ended early

**Finder.** One of six full CI runs. After its commitment, the client posted its record to the next replica instead of sending its projections.

**Cause.** By the code, only an attempt in which no candidate mask fits does that. This is a rare and correct outcome of fresh randomness, and the tests' scripts expect exact requests. The failure was not reproduced.

**Fix.** Each test of `upload.test.ts` gets the same random bytes. Its scripts and assertions are unchanged.
