# A rotation by an older copy of the authority invalidated receipts

**Finder.** An independent model that read the fixes of the operator's tools.

**Cause.** The copy retires the receipt key after its own last task, and knows no later key. Once its sequence numbers had passed the cluster's,
its task was accepted, and the receipts of the tasks in between no longer verified.

**Fix.** The coordinator refuses a task under which a valid receipt would become invalid, and `authority recover` adds the missing retirement. The first
attempt applied the rule in meters too. After the loss of every newer task file, they would then have refused all further tasks.

**Test.** `TestRotationByOlderCopyKeepsReceiptsValid`.
