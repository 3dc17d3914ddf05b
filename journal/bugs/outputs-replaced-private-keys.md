# Reports and forecasts could replace a private key

**Finder.** An independent model that tested the meter's fixes.

**How it showed.** `simulate --report cluster/authority/authority.pem` truncated the root key. The `--report` and `--html` of `evaluate`, and the meter's `--forecast`, replaced `operator.pem`.

**Cause.** These paths were compared only with the command's named inputs and the meter's state files.

**Fix.** The commands refuse a regular file that holds a private key, with the check that protects an operator's trust file. It opens no pipe or device.

**Test.** `TestOutputThatNamesAPrivateKeyOrReceiptIsRefused` got no refusal of these paths without the fix, and `simulate` emptied the key. `TestPrivateKeyCheckAcceptsOtherOutputs` covers a FIFO and a device.

**Cost.** An existing report is read once, and an unreadable file is not checked. The meter checks only a path that ends in `.pem`, so that the process that uses the network never reads a forecast.
