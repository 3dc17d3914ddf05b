# A title's summer zone was ignored in a zone without summer time

**Finder.** An independent model that tested [the fix for such titles](summer-zone-title-ignored.md). `Times in AEST (AEDT in summer)` was read an hour late in summer with `--time-zone Australia/Brisbane`.

**Cause.** Only the name of the standard time was compared.

**Attempt.** The statement was kept unless the home's zone had a summer time. It then counted as one of standard time, which agrees with that zone, so the result was the same.

**Fix.** The statement is dropped only if the home's zone also has a summer time. Otherwise it names a region with both times, such as `Australia/Sydney`, and the existing
comparison refuses the file with both remedies. The refusal in other zones had advised a fixed offset, which led to the same wrong result. It now names that region too.

**Test.** `TestSummerZoneTitleAdvisesAZoneWithSummerTime`. Without the fix, seven files were accepted and one got the wrong advice.

**Cost.** Local times below such a title need `--skip-rows` in a zone such as `America/Phoenix`.
