# `status` and `plan` mishandled a full disk

An independent model that tested the operator's tools saw `status > file` exit 0, and `plan --output` leave an empty file that blocked its repetition.
`status` now returns the write error, and `plan` writes atomically. Neither has a test.
