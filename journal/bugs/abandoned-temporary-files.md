# Killed writers left their temporary files forever

**Finder.** The model that [gave temporary files random names](shared-temporary-file.md) listed it as a cost. A process that was killed during a write left
`NAME.RANDOM.tmp`, which could hold the root key or a server's key.

**Cause.** Only a meter's state directory and a server's snapshots were cleaned.

**Fix.** A writer locks its temporary file until the rename, and first removes the unlocked temporary files of the same path. Every command that locks the
authority's directory does that for `authority.pem`. The files of a witness, and of a path that is never written again, were [handled later](remaining-temporary-files.md).

**Rejected.** An age limit would keep the file after an immediate retry, and could remove that of a paused writer. Cleaning a whole output directory could remove
another program's files.

**Cost.** One directory listing, one more open file and one lock for each replacement.

**Tests.** `TestReplacementRemovesTheFileOfAKilledWriter`, `TestReplacementKeepsTheFilesOfRunningWriters` and `TestOpeningRemovesAnAbandonedCopyOfTheKeys`.
