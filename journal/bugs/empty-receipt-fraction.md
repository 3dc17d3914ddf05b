# A round without eligible meters met every receipt fraction

**Finder.** A model that worked on the simulator.

**Cause.** The fraction of 0 receipts among 0 eligible meters was defined as 1, so a round or link in which no meter could take part passed `min_receipt_fraction`.

**Fix.** The fraction is 0. It costs nothing.

**Test.** The case "no eligible meter" of `TestEachCheckCanFail`.
