# `--forecast` could replace a receipt

**Finder.** An independent model that tested the meter's fixes.

**How it showed.** A `--forecast` that named `receipts/1.1.receipt` in the state directory replaced that receipt with the forecast.

**Cause.** The path was compared with the directory `receipts`, but not with its entries.

**Fix.** The meter refuses to start if the forecast's directory is that directory.

**Test.** `TestOutputThatNamesAPrivateKeyOrReceiptIsRefused` names a receipt directly and through a symbolic link. Neither path was refused without the fix.

**Cost.** A forecast cannot be kept beside the receipts under any name.
