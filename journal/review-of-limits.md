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

## The second review

Another model that wrote none of the code examined the remaining rows, and those that were added after release 39375743. A fix that needs a new wire version counts as a fix.
It ran every known-issue test, and reproduced the learner and the drift. The rest is argued from the code, and the fixes of the open bugs are not built.

### Further arguments that failed

| Row | Flaw in the argument | Fix | State |
|---|---|---|---|
| A learner's script or module is missing | It ends before it reads its input, so the readings are not the cause | Look whether it reads | Open. That fix [leaked](bugs/missing-script-was-charged.md), since a learner can read other files of the home. It needs a marked request with synthetic readings |
| Drift without seconds | With rows of two minutes, drift gives a step of three and a lost row one of four. Longer intervals were not affected | Accept that step | [Fixed](bugs/two-minute-drift-lost-hours.md). One minute is a limit |
| A segment slows down after the charge | Only the last packet must follow the charge | [Charge before a key is disclosed](#a-link-that-slows-down-after-the-charge). That also spares most charges of absent meters | Open. It needs a wire version and a ledger format |
| A rotation of the receipt key during the uploads | No stolen key need stay in use | The same late charge, since the refusal precedes the upload. The charge cannot be reused today, because the refused record has the encrypted counts | Open |
| Silent faults keep a meter out for a day | The meters that take turns already measure their uplink without a charge | Probe before staying out. One probe is mostly a round trip on a fast link, so the comparison with a short phase needs measurements | [Fixed](bugs/silent-faults-kept-a-meter-out.md) |
| Dealers cheat late key holders | That shares are not publicly verifiable is a choice of the design | A proof of correct encryption, at a cost in traffic | Open. It needs a wire version |
| Complaints without proof | A member can prove what its share decrypts to | Disclose that deal's decryption key, with a proof of it. A false complaint then discards nothing | Open. It needs a wire version |
| Unsigned requests for the round key | A meter of the roster can sign | Sign the request on a new connection | Open. It needs a wire version |
| The authority's clock precedes a lost revocation | The two revocations need no order if the second covers every certificate | Revoke a name for good, and issue its successor under another. That changes `renew` and the recovery. `operator task` already warns of a clock that is an hour behind, but cannot know that the lost one was ahead | Open |
| Two of the coordinator's clocks disagree | There are more witnesses: the times in the log, the shards' clocks, and the offset that each replica had while all three ran | Let every replica sample the others, and reject a clock that precedes the log | Open. A clock that jumps ahead at a reboot, without another machine, would remain a limit |
| The spooler's syncs | The row's own remedy applies to the spooler, and standard input confirms no row | Sync at fixed times, also when idle. It costs flash wear, and the rows of one period in a power cut | Open. So are the other writers, since the meter's own writes could [take a fixed time](bugs/spooler-syncs-outside-the-windows.md) |
| Outages of over four months | The mean gaps are equal, but each home knows its own | Upload the share of such homes and refuse the result, or let those homes upload zeros | Fixed for [`forecast`](bugs/uncertain-demand-was-printed.md) and [`groups`](bugs/groups-printed-biased-figures.md), by a more cautious refusal that needs only the mean gaps |
| A rotation after the only pass of the repeated hour | Each file alone is ambiguous, but the meter has read both, and stores the last rows | Apply the rule for a single pass to the joined rows, and void the stored hour | [Fixed](bugs/rotation-after-the-only-pass.md) |
| An outdated copy enrolls chosen keys | The copy lacks the task's number, but has the time, and a policy states when it was signed | A credential that is eligible only under policies signed after its enrollment | Open. It needs a format of the credential |
| A first row that ends at a clock change | The cases need not be separated, because a missing hour is wrong in neither | Omit a first row without a predecessor. That costs one hour per meter, or nearly none if it applies only at the transitions of the time zone database | [Fixed](bugs/first-row-at-a-clock-change.md) |

### Further limits that hold

| Row | Equal cases | Fixes considered, and why they fail |
|---|---|---|
| Both majorities return with disks from before the uploads | A power cut before them | Only meters know more, and one that returns presents its receipt. No round can wait for all of them |
| A rebuilt cluster's spent epsilon, and the bound after lost tasks | Histories with different uploads or budgets that leave the same files | Any figure but the proved bound, or "unknown", is too low for one of them. Meters enforce their own budgets regardless |
| A lost majority with a pending replacement | A completed replacement, [with one disk lost and one erased](bugs/absent-learner-blocks-reboot.md) | Going on loses confirmed commands in that case |
| A copy or a log of record format 1 without a link to the group | Another deployment's disk | The release wrote no link. Accepting adopts foreign commands, and refusing loses nothing |
| A directory with other peer addresses | A wrong flag beside the only copy of a command | Counting it as empty may record a loss that has not happened. The operator knows which it is |
| A refused task's keyring is adopted | A real revocation, followed by a server that serves the older task | Keeping the revocation while accepting older keyrings would allow that rollback |
| An earlier release's stored task | A meter that was offline since an unrecorded ancestor | Refusing strands that meter |
| A machine with only older files | A deployment without the revocation | Serving nobody until a task arrives fails too, since the thief can supply an older task within its lease |
| Slow stolen meters, or a claimed turn | Honest meters on weak links | Any earlier close cuts those off. A credential that certifies a slow link is stolen with its key. The window bounds the delay |
| Faked packet loss | A bad link to the meters alone | The probes between replicas do not use that path. The cost is capacity, and no vote |
| A flood that causes deferrals | Meters of the roster in the same flood | Verifying each connection is the work that the replica lacks the capacity for |
| Few absent meters, or a sample that misses many | Dropouts, which every large round has | Any wait is finite, and waiting longer for these makes every round last that long. `stall-timeout` selects it. The charge has the fix above |
| A segment that has just started | A fast link after an outage | Treating failed downloads as slow keeps fast meters out instead. Neither case is charged |
| Short histories in a record of 39375743 | A seasonal load | The record has no gaps. Refusing all such records discards right ones, which cost a budget to repeat |
| Short histories of another kind | Homes of the same kind | No reading of that season exists. Omitting those homes gives them the others' response too |
| A single longer interval, or drift of one-minute rows | Lost rows | Filling them counts missing energy as zero. Regularity is a heuristic |
| No register's reading for over a day | A clock that was set forward | Counting the time as idle is wrong there, and a missing hour is wrong in neither case |
| A register's markers at the edges, before its installation or after its removal | A failed sensor | Counting them as zero [was a bug](bugs/unavailable-register-counted-as-zero.md) |
| Ambiguous options, or a wrong path with `--sparse-channel` | Right options, in a home with a further channel or without activity | Staying out shows that home. Not charging an empty update shows it later, when the meter outlasts the others' budgets |
| Regular corrections without finer rows | An export of longer intervals | Refusing both loses a logger whose interval has changed |
| A change of zone at the upgrade | The same zone | Setting aside the hours outside 2025 for every meter discards right histories |
| A rotation that splits an hour of sparse registers | One that has removed an unread row | Keeping the old file open helps neither after a restart nor after a truncation |
| Many withdrawals after the check-in | Charged meters that are cut off and will return | A meter has no message for its withdrawal, and an earlier end [cut off such meters](bugs/window-ended-the-wait-for-absent-meters.md) |

## Four cases of the readers

A third model reproduced each of these on the real meter, with a control. The erasure with an earlier clock ran in a small program that passes the time to the command's function.

| Case | Argument | State |
|---|---|---|
| A torn first value joins the next row, so `1` and `0.540` count as 10.54 kWh | The file equals one with that value. Voiding the row after each gap fails if the logger restarts within its interval or resends the torn row, since there is no gap. The count of digits is a heuristic | Limit |
| [Unordered rows of the repeated hour](bugs/resent-row-of-the-repeated-hour.md) | A late row with the other pass's value equals a lost row beside a resend, but a missing hour is wrong in neither case | Open. The reader would have to list the orders that explain the rows, and void the hours in which they differ. It decides row by row |
| An erasure removes a header with titles | The titles may name the customer. Without them, rows under a title that states UTC or gas would be misread. An error is the safe result, and the rows stay in the file | Open. The stored header needs fields for what its titles state, which is a new format |
| The clock is set back while rows are in the spooler's backlog | The spooler compares wall-clock times, because its reader must not access the disk. Rows survive if they arrived after the time that the erasure records, and all do if that time is still ahead at their write. The worker ignores those whose timestamps precede it. Dropping the backlog at each new erasure would lose later rows | Open. The erasure's record needs a boot ID and a monotonic time, which is a new format |

## A link that slows down after the charge

The developer of [the turns' deadline](deadline-of-turns.md) wrote this argument. The second review accepts it for the last packet, and so lists the row as an open bug.

A breached server can use an upload once it has its last byte, and can deny having received it. So the charge must be durable before that byte is sent, and no message can justify a refund. Take two links that are equal until the
charge, of which one then keeps its rate and the other stops. The meter decides alike on both. If it is ever to take part, it is charged on both, and on the second its upload arrives after any deadline.
The coordinator must then exceed the ten minutes or seal without that upload.

This proves that the loss exists, but not its size. Today the whole upload follows the charge. Sending it under a key of the meter's own, and charging before that key is disclosed, would leave one packet. The record's encrypted counts
and the proof would have to wait for that key too, and the ledger would need a state for an upload that is saved but not charged. That is not built. It would also fix a replica's late failure.

## A meter whose machines are all lost

The developer of [the fallback to the lease](bugs/meter-ignored-its-lease-addresses.md) wrote this argument, and the second review accepts it.

A meter learns only from connections that it opens, to the addresses in its `--server` and its last lease, and it now tries all of them. Take two histories in which none of those answers again, and in which the cluster
has moved to different addresses. The meter's input is equal in both, so it dials the same addresses, and an operator can choose others. Searching for the cluster would let a server's name or a scan reach the home's network.
A third party that names the new address is one more machine that can be lost, and a host name whose record the operator changes already is one. Nothing is lost or charged, and the meter keeps forecasting with its last models.

## Unwritten rows and unread context

The model that [fixed the spooler's backlog](bugs/spooler-lost-its-backlog.md) wrote these arguments. The second review accepts them, except that of the first row.

A source that never waits can write any number of rows while the disk takes none, so some must be dropped, and the log counts them. A row that the source has written to a pipe is in memory until the disk has it, and a pipe tells the source nothing about that moment.
No program can keep such a row through a power cut. Letting the source wait would shorten that time but not remove it, and a logger that waits misses readings.

A first row that ends at a clock change has the same bytes as one of a home whose offset never changed. Likewise, a file without a header has the same bytes under the earlier columns. Refusing those inputs would lose the first hour of every such meter, or every row after each truncation.
