# After a failed round, a measurement blocked training

**Finder.** An independent tester of the demand. Every `resume` ran three more measurement rounds, and `status` blamed slow links. The tester also saw that the 330 days were counted from the request.

**Cause.** The record counted only decrypted rounds' uploads, and small rosters had only training's explanation.

**Fix.** The record counts the receipts of failed rounds and the time of the last upload. Measurement rounds have their own reasons, which name `operator pause`.

**Test.** `TestUploadsOfAFailedRoundCountAsMeasured`, `TestHomesCanUploadAgain330DaysAfterTheLastRound`.
