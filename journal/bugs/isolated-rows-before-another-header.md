# Up to three rows after an outage were lost with their segment

An independent tester of the spool and the readers streamed three rows after an outage, and then another header. The rows waited for others to confirm their date, but their segment had ended, and was marked as merged.

The last rows of an ended segment now count without confirmation, unless they lie in the future. A wrong date among them stays until a later row replaces it, as it does in one file once the other rows reach that date.
Keeping the segment until a later one confirms the rows was rejected, because reading it again would undo later corrections. `TestIsolatedRowsBeforeAnotherHeaderCount` shows it.
