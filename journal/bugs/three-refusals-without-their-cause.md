# Three ordinary inputs failed without their cause

**Finder.** An independent tester of the file readers.

| Input | Before | Now | Test |
|---|---|---|---|
| Initial weights with a byte order mark | `invalid character 'ï'` | They are read, also in UTF-16 | `TestWeightsWithAByteOrderMark` |
| A temperature in kelvin without a unit | The remedy named only Celsius and Fahrenheit | It also names `temperature_k` | `TestStatedColumnsThatCannotBeAppliedAreRefused` |
| `--coordinator https://HOST:PORT` | Lookups of the host `https` until the timeout | It is refused like `--server` | `TestConnectRefusesAURL` |
