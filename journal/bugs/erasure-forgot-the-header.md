# An erasure made a file without a header unreadable

**Finder.** An independent model that tested the clients and connectors.

**How it showed.** After `copytruncate` and `meter erase-history --read-from`, the real meter had no hour and reported `readings_unreadable`. That lasts until the logger writes its header again.

**Cause.** The erasure removed the stored header, because its titles may name the customer.

**Fix.** A header that is only the line of the columns stays. One with titles is still removed whole, because a title may state the zone, and the rows would be misread without it.

**Test.** `TestFileWithoutAHeaderIsReadAfterAnErasure`. `TestErasureRemovesTheStoredHeader` is unchanged.

**Cost.** The names of the columns outlast an erasure.
