# Contradictions in the manual

An independent model that listed the promises of release 39375743 found 15 places where the documents disagreed or could not be checked. Each was settled against the code.

| Question | Answer |
|---|---|
| Can rounds spend a budget within minutes, or in 18 hours? | The draws make it 18 hours by default. The warning in the operations guide predated them. |
| Who connects to the coordinator? | Meters without a task and those outside a sample do too. |
| When is a lossy link caught? | The replication specification has each cause's threshold. A fifth of the packets degrades a member, and `status` warns from 3%. |
| Does one wrong clock have an effect? | Only while another replica is down, which is a listed limit. |
| Are the keys ever in the host process? | They were, which was a bug. `CreateKeys` and `ListProblems` now run in a child process. |
| What does a full spool do? | `AddReadings` returns an error. Its documentation states that, a changed interval, and the refusal of `NaN`. |
| Does an idle meter stay under 1 MB a month? | Yes, besides new bundles, but **not under a sampled task**. That is an [open bug](bugs/idle-traffic-of-a-sampled-task.md), and the promise stands. |
| What is the default draw interval? | It is 45 minutes, and 5 with `--round-size`. |
| What is the version of a recorded history? | It is the wire version, 5. The example was stale. |
| Does the release threshold include stolen keys? | Yes. The protocol's steps now link to the one definition. |
| Is a fourth proof attempt allowed? | A replica accepts it, and a correct meter never starts it, so its signed commitment is evidence. |
| Does demand work with one's own model? | No. `operator measure` refuses such a task. |
| Does a pause stop a measurement? | `operator pause` stops a running one. A new one runs while training is paused, and obeys the schedule. |
| Which receipts stay provable after a round of over 500,000? | All of that round's, until another round has receipts. |
| What do "about N" and "reliably" mean? | The sample is binomial, and a reliable group is refused with a probability of at most 2^-40. The "few seconds" of a failed link remain a measurement, not a bound. |
