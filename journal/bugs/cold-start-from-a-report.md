# Two members waited for each other after a power cut

**Finder.** The simulation of the replicas, after a change of the election's timers had altered its schedules. All three members restarted, and two then waited forever for the other "to record this restart".

**Cause.** A member copies the cold starts in the others' reports into its state, and did not write them. When the proposer's own query arrived later, the start counted as stored, so it never became durable. Reports list only durable starts.

**Fix.** A member writes its state whenever the reports have added a start.

**Cost.** At most a few more writes during a rejoin.

**Test.** `TestStartThatIsLearnedFromAReportIsStored`.
