# A meter that refused the next task never fetched its receipt

An independent model that read the meter's code suspected this. A meter resolved its pending upload only after it had accepted the announced task. One
that the next task excludes, as a pilot's does, therefore kept the upload pending until the shard no longer had the receipt.

The meter now also resolves the upload after it has refused a task, at the addresses of its stored directory.
`TestMeterThatRefusesNextTaskRecoversItsReceipt` shows it. The fix costs one request.
