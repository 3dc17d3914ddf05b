# The TypeScript client accepted `--server` without a port

**Finder.** An independent model that tested the clients read this in the code. With `--server 127.0.0.1`, `contribute` dialed port 443 until its timeout, a day by default.

**Cause.** The address went into a URL unchecked.

**Fix.** The command refuses an address that is not `HOST:PORT`, as the Go meter does, before it opens any file.

**Test.** `clients/typescript/test/commands.test.ts` fails without the fix.

**Cost.** A server on port 443 needs `:443`.
