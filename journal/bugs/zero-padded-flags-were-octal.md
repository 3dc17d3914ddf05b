# A zero-padded meter ID was octal

**Found by** an independent model that tested the operator's tools.

**How it showed.** `meter init --meter-id 000123` created meter 83, so `authority revoke 000123` revoked another home.

**Cause.** The flag library parses integers with base 0.

**Fix.** Each program's root command makes all integer flags decimal, including any that is added later.

**Test.** `TestEveryIntegerFlagIsDecimal` visits every flag.

**Cost.** The prefixes `0x`, `0o` and `0b` are refused. A meter that was created with a padded ID keeps the ID that `meter init` printed.
