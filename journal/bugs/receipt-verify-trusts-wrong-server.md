# `receipt verify` repeated the word of a server that could not know

**Finder.** An independent model that tested the round. Beside a shard that was not registered yet, 13 of 30 checks said that a published round had
not ended. After a shard's loss, one check printed another shard's "ended without this upload" for a counted update.

**Cause.** The command took the first announcement that it got, and printed the refusals of all shards to which the meter might have belonged.

**Fix.** It asks every address, takes the latest announcement, and requires a task that is as new. It repeats a denial only if every candidate shard
gives one, and otherwise says that the evidence is lost, no longer kept or unreachable. An unreachable address now costs 1 s, or 10 s while the round
is open.

**Test.** `TestVerifyReceiptDeniesNoUpdateOnTheWordOfAnotherServer`.
