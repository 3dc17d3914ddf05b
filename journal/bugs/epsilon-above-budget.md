# A meter showed more epsilon than its budget without a reason

**Finder.** An independent model that operated a deployment from the manual. After an upgrade, `meter status` said "4.04 of 4".

**Cause.** The first release did not charge the flooding and the failure probabilities, so the same uploads now count as about 1% more.

**Fix.** The figure is right and stays. The status gives the reason, and says that no further upload is made. It costs nothing.

**Test.** `TestMeterStatusExplainsEpsilonAboveTheBudget`.
