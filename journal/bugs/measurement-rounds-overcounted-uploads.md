# `status` charged a home for every round of a measurement

**Finder.** An independent tester of the demand. After three rounds it showed no upload left, although each home had made one.

**Cause.** The spending counted rounds, but a home joins only one round of a measurement.

**Fix.** A measurement counts once per task. A round with an unknown outcome still counts by itself.

**Test.** `TestMeasurementCountsAsOneUploadPerTask`.
