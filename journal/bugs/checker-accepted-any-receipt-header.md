# The checker accepted any bytes in the Receipt header

**Finder.** An independent model that read the changed checks. A meter could have sent its group in that header unnoticed.

**Cause.** The `requests` check tested only the header's length and alphabet, and the `independence` check does not see headers.

**Fix.** The header must equal a receipt that the history shows as issued, and may occur only on an announcement poll. Captured connections do not name
their meter, so the history also records the header with each exchange. It must be that meter's own receipt, and the servers must not have received it more often
than that meter sent it. That adds 157 bytes to such a record.

**Test.** `TestReceiptHeaderIsAnIssuedReceiptOnAPoll`, `TestMeterMayPresentItsOwnReceipt` and two cases of `TestEachViolationIsReported`.
