# A timeout during a retry hid the server's answer

A model found this during development. If a command's deadline passed during an attempt, its error named the interrupted connection, and not the
answer before it, such as "no leader". `Session.Retry` now reports the earlier failure, at no cost. `TestDeadlineDuringAnAttemptKeepsTheEarlierFailure` shows it.
