# `quality` hid the published models' bias

**Finder.** An independent tester of the demand. A bias of -0.43 kWh was reported as +0.03.

**Cause.** Each home subtracted its recent bias before it scored the forecasts.

**Fix.** Homes score the published models unchanged. It costs nothing.

**Test.** `TestQualityIsThatOfTheLatestForecasts`.
