# Days without an irradiance counted as dark

**Finder.** An independent tester of the demand. With irradiance on 150 of 365 days, solar homes' response to sunshine was -0.3 instead of -4.

**Cause.** The weather encoded an unknown irradiance like a polar night, and the regression used both.

**Fix.** A dark day is encoded with a noon, which earlier meters decode as before. The fit omits unknown days, and the start needs an irradiance on 90% of the days or on none. Dark days that an earlier release published count as unknown until they are published again.

**Test.** `TestDaysWithoutIrradianceDoNotCountAsDark`, `TestPeriodMustBeStoredAndHaveWeather`.
