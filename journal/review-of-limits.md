# Review of the limits

A known loss, leak or wrong answer is a limit only if no fix exists. A model that wrote none of the code examined the bold limits of
[known-issues.md](../docs/known-issues.md), except the outcome of a replaced round, which was already being fixed. A fix must use input that the program has,
keep the promises, and tolerate 30% lost key holders. A new heuristic is none, nor is moving the wrong answer to the equal-looking case.
Only the negative import was reproduced; the rest is argued from the code and the specification.

## Arguments that failed

| Row | Flaw in the argument | Fix | What remains |
|---|---|---|---|
| A placeholder such as `-1` | A net value can be negative, but an import beside an export cannot | Apply the export's sign check to that import | A net column, `0`, and a stale register |
| A sparse logger without a row | A wrong path has the same file, but the cases need not be separated: taking part with it costs only an empty update | With `--sparse-channel`, the settings check ignores the file | That empty update, which is no leak |
| A copy that used the original's witnesses | The witness named no directory, although a copy has another device or inode | A witness of another directory never skips the rejoin rule, so the copy records a cold start | A volume that is swapped under the same numbers. Without a reboot, the original sees only a witnessed loss |

## Limits that hold

| Row | Equal cases, or the count | Fixes considered, and why they fail |
|---|---|---|
| Both majorities roll back, with 20 stolen or restored key holders | With f of 100 lost, receipts and endorsements can each wait for 100 - f members, and so share 100 - 2f. If those deny the checkpoint and the others are absent, this equals a power cut before it | Quorums of 70 move 20 to 40, and stall at the 31st absent member. Excluding rebooted members loses every receipted update in a regional power cut. With signed IDs one intact member could prove the loss, as a receipt does, but no round can wait for it. Twenty stolen members also hold the key |
| Restored clocks or memory | The same state at its first occurrence | A random part makes a version unique, but not higher than a forgotten one. No publication can wait for the meters that saw it |
| A copy that ran an earlier release, or was cloned with its memory | One lagging member beside one old disk | A write on every member before each commit tolerates no failure. Always waiting for an operator ends the repair of an old disk |
| Twenty keys are stolen while a draw is usable | A member, and the thief of its key | Forward-secure keys need a new enrollment, and only shorten the time: the members hold their shares throughout the round. A higher threshold moves the number |
| An attacker controls the servers and a meter's clock | The true time, and a delay of all messages together with the clock | The signing time plus the running time is a lower bound, which the attacker defeats by serving the task late. A stored maximum of the clock lets one wrong setting exclude the meter |
| An older copy's task, at a meter that never saw the restriction | A history without that restriction | The authority is offline, and servers relay all other evidence. The lease bounds the time |
| An override with wider terms | An intended change. A meter may have the lost task, but the override restates the policy, the pilot and the addresses under the root key | Refusing at meters strands them after an intended change. A second flag repeats a question that the operator cannot answer |
| A stolen root key | The owner's signatures | A second root needs the same visit to each meter as `meter change-authority`, and can be stolen too |
| A placeholder in a net column, a stale register, a jump below 100 kW | An export; an idle time before a large load; a large load | Any lower threshold discards real values, and passes smaller faults |
| A register's clock is set forward | A logger that paused while its register was idle | Voiding the gap discards right hours, and leaves the early rows in the wrong ones |
| A number is cut off before a line break | A shorter number | The count of decimals is a heuristic, because many programs omit trailing zeros |
| An unrecognized denial of daylight saving | An unrecognized harmless title, with the stated zone | Refusing every unknown title refuses ordinary exports |
| An unmarked outage of a sparse or empty channel | An idle channel | Requiring the channel voids every idle hour |
| Weather in kJ/m² without a unit | The same numbers in W/m² | The documented default is W/m², and a cloudy week has any lower level |
| Over a day of rows is deleted | A file that was restored from an old copy | Dropping those hours loses history that has no other copy |

Five of these had a reason that was inaccurate or incomplete, and is now corrected: the key holders' quorums, the stolen keys, the meter's clock, the override and the register's clock.

## A link that slows down after the charge

The developer of [the turns' deadline](deadline-of-turns.md) wrote this argument, and nobody has reviewed it.

A breached server can use an upload once it has its last byte, and can deny having received it. So the charge must be durable before that byte is sent, and no message can justify a refund. Take two links that are equal until the
charge, of which one then keeps its rate and the other stops. The meter decides alike on both. If it is ever to take part, it is charged on both, and on the second its upload arrives after any deadline.
The coordinator must then exceed the ten minutes or seal without that upload.

This proves that the loss exists, but not its size. Today the whole upload follows the charge. Sending it under a key of the meter's own, and charging before that key is disclosed, would leave one packet. The record's encrypted counts
and the proof would have to wait for that key too, and the ledger would need a state for an upload that is saved but not charged. That is not built. It would also fix a replica's late failure, which is therefore listed as an open bug.

## A meter whose machines are all lost

The developer of [the fallback to the lease](bugs/meter-ignored-its-lease-addresses.md) wrote this argument, and nobody has reviewed it.

A meter learns only from connections that it opens, to the addresses in its `--server` and its last lease, and it now tries all of them. Take two histories in which none of those answers again, and in which the cluster
has moved to different addresses. The meter's input is equal in both, so it dials the same addresses, and an operator can choose others. Searching for the cluster would let a server's name or a scan reach the home's network.
A third party that names the new address is one more machine that can be lost, and a host name whose record the operator changes already is one. Nothing is lost or charged, and the meter keeps forecasting with its last models.
