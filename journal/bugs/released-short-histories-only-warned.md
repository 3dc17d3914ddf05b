# An earlier release's short histories only warned

**Finder.** An independent tester of the demand's fixes. It was left open by [their fix](short-history-halved-demand.md).

**Cause.** A record of version 1 has no gaps.

**Fix.** `groups` and `forecast` refuse it if [its seasons show them](../profiles-that-are-refused.md#short-histories-in-a-record-of-version-1). Milder cases remain a listed limit.

**Test.** `TestAbsentDaysThatCountAsZeroGiveImplausibleSeasons` and `TestUnreliableProfilesGiveNoDemand`.
