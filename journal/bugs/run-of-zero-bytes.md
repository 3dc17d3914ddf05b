# A long run of zero bytes made a meter's file unreadable

An independent tester of the files found this. A run of over 1 MiB exceeded the limit of a record.

The reader now shortens such a run, so only its row is skipped. It still counts toward the file's limit. `TestGrowingFileSkipsALongRunOfZeroBytes` shows it.
