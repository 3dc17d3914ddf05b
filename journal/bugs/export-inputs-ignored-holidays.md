# `export inputs` described a signed holiday as a working day

**Finder.** An independent tester of the clients.

**How it showed.** `predict` gave 1.11 kWh at noon of a holiday, and the ONNX inputs described the working day, for which it gives 0.33.

**Cause.** The command knew no task, so it built the inputs without holidays.

**Fix.** It requires the backup, as `predict` does. An optional flag would have left the default wrong.

**Cost.** Scripts must add `--backup`.

**Test.** `TestExportInputsCountTheModelsHolidaysAsSundays`.
