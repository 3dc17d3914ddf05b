# A large integer was encoded as another

**Finder.** An independent tester of the privacy promises, by reading.

**Cause.** `Codec.Int` kept the low 32 bits, so 2^32 + 600 decoded as 600.

**Fix.** A value out of range is encoded as -1, which every decoder refuses. No valid encoding changes.

**Test.** `TestIntegerOutOfRangeDoesNotDecodeAsAnother`.
