# `--forecast` could replace a state file

**Finder.** An independent model that tested the clients suspected it from the code.

**How it showed.** A real meter whose `--forecast` named the `secret` of its state directory replaced its private seed with the forecast.

**Cause.** The path was compared only with `--readings`.

**Fix.** The meter refuses to start if the path names a state file, the trust file or the credentials.

**Test.** `TestOutputThatNamesAnInputIsRefused` has six more command lines, none of which was refused for its path before.

**Cost.** A new state file must be added to `ListStateNames`. `history-tail` was not, so `TestStateNamesListEveryFileOfTheWorker` now checks the worker's part.
