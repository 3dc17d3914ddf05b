# `TestOwnModelTrainsWithPythonLearner` depended on the privacy noise

**Finder.** A full CI run, in which all eight weights had moved up.

**Cause.** The test required one weight to have moved down, but its homes reported a gradient far below the noise. In 14 runs, 56 of 112 steps went each way, so it would fail about once in 256 runs, and it did not check the direction.

**Fix.** The homes report a gradient of 0.3, and every weight must move down. It passed 16 of 16 runs.
