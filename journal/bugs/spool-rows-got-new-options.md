# New options were applied to the old rows of the spool

**Found by** an independent tester of the clients.

**How it showed.** After a logger and `--unit` changed from kWh to Wh, 240 hours were in use at a thousandth of their value.

**Cause.** The spool recorded no settings.

**Fix.** Each segment has a label with its options. The worker reads it with those, into the history of those settings, which `--adopt-history` can use. Only rows that their own options cannot read get the current ones.

**Test.** `TestUnreadRowsOfOtherSettingsAreReadWithThoseAndCanBeAdopted`, `TestReleasedStreamIsNotReadWithNewOptions` and `TestStreamedRowsMatchTheModel`.

**Cost.** After the correction of an option that read the rows wrongly, the owner must pipe them in again. The merged segments stay for that.
