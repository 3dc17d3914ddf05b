# A rotation of the receipt key stalled the TypeScript client

**Finder.** An independent model that tested the clients. A client that started after the servers had their new key, and before the new task was published,
refused its receipt until its timeout of a day.

**Cause.** It fetched the newest task once, before the upload.

**Fix.** It fetches the announcement and any newer task again for each receipt that the upload's own key does not verify.

**Test.** "a receipt is accepted under the key of a task that is published during the upload".
