# A new authority resets every home's budget

**Finder.** The model that wrote [the remedy for another authority's state](state-of-another-authority-had-no-remedy.md), which named it as a limit. A test has reproduced it.

**How it showed.** A meter that had spent its budget refused its state under a new authority. On an empty store, with the same ID, keys and budget epoch, it could spend a second budget, although nobody had passed `--reset-privacy-budget`.

**Cause.** The ledger's last round and budget epoch count the old authority's tasks, and the stored task has its signature. Nothing converts them, so the only remedy is an empty state directory.

**Fix.** None. A command could keep the spent rho and delta, and clear the rest. It must be the owner's decision, because a wrong trust file must not make a meter forget its rounds and versions.
That would protect only against an honest authority: any holder of a root key can sign a new budget epoch.

**Test.** `TestKnownIssueNewAuthorityResetsTheBudget`.

**Cost.** A home's privacy loss is the sum under both authorities.

It was fixed later; see [the task chain](../task-chain.md).
