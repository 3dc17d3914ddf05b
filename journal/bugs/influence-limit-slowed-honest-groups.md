# The limit on a slot's influence slowed honest groups that differ

**Finder.** The tester who reviewed that limit. In `evaluate`, a tenth of 300 homes had a large night load, and another tenth a weekend load. After 60 rounds, the groups forecast worse than one shared model.

**Cause.** Homes that are alike, and unlike the rest, have a mean gradient near the clip norm. The limit started at 0.4, so it took such groups for stolen keys, and lowered their rates and the shared one.

**Fix.** No mean of honest uploads has a norm above 1. A round is now limited only if some slot's does, and then as before.

| Error with eight slots; one shared model has 0.1715 | Without a limit | With the first | Now |
|---|---|---|---|
| `clustered_private` | 0.1619 | 0.1796 | 0.1619 |
| After fine-tuning | 0.1578 | 0.1658 | 0.1578 |

**Cost.** With 280 of 40,000 keys stolen, 240 rounds and one seed, `raise-all` raises the error by 0.8% in the first 32 rounds and by 1.0% in the last 32, about as before.
An attack that adds a norm of only 0.5, 0.65 or 0.8 to each mean in the last 32 raises it by 2.2, 2.4 and 2.3%, against at most 2.3% before. No format changed.
Sparing each slot up to a norm of 1, whatever the others show, failed `TestDishonestSumsShortenTheSteps`.

**Test.** `TestHonestSmallGroupsThatDifferAreNotLimited` fails without the fix.
