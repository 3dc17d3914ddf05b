# Alert rules for a scrape job named "blindcohort". docs/monitoring.md has the remedy for each alert.
#
# Only the coordinator's leader exports the cluster's metrics. Rules with a timer take the max of the
# last minute's leaders, so that a change of leader does not restart it.
groups:
  - name: blindcohort
    rules:
      - alert: BlindcohortNoCoordinatorLeader
        expr: absent(blindcohort_training_state)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No replica reports as the coordinator's leader.

      - alert: BlindcohortGroupUnavailable
        expr: max by (group) (last_over_time(blindcohort_group_available[1m])) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader or no serving majority."

      - alert: BlindcohortTrainingHalted
        expr: max(blindcohort_training_state{state="halted"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Training halted itself, after three consecutive rounds without a result or after the coordinator lost state.

      - alert: BlindcohortStateLost
        # The first term needs no sample from before the loss. The second reports an older loss for a day, if a gap has hidden it.
        expr: >-
          max by (group) (last_over_time(blindcohort_state_loss_timestamp_seconds[1d]) > 0) > time() - 86400
          or max by (group) (blindcohort_state_loss_timestamp_seconds) > max by (group) (last_over_time(blindcohort_state_loss_timestamp_seconds[14d] offset 1d))
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has lost a majority of its disks. A round that was open was refused, or its outcome is unknown."

      - alert: BlindcohortMeterFault
        expr: max by (fault) (blindcohort_faulty_meters) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} unrevoked meters have the fault {{ $labels.fault }}."

      - alert: BlindcohortMeterSuspected
        expr: max by (suspicion) (blindcohort_suspected_meters) > min by (suspicion) (min_over_time(blindcohort_suspected_meters[1d]))
        labels: {severity: info}
        annotations:
          summary: "More meters are suspected of {{ $labels.suspicion }} than a day ago. They may be honest."

      - alert: BlindcohortReplicaDown
        expr: max by (group, replica) (last_over_time(blindcohort_member_serving[1m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.replica }} of {{ $labels.group }} is unreachable or recovering.

      # The evidence comes with the load, so the metric may be 0 between two rounds.
      - alert: BlindcohortReplicaDegraded
        expr: max by (group, replica) (max_over_time(blindcohort_member_degraded[15m])) == 1
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.replica }} of {{ $labels.group }} is much slower than the others, or keeps failing.

      - alert: BlindcohortClockWrong
        # The second term compares the majority with Prometheus, and allows for the duration of a scrape.
        expr: >-
          max by (group, replica) (abs(last_over_time(blindcohort_member_clock_offset_seconds[1m]))) > 10
          or max(abs(blindcohort_clock_timestamp_seconds - timestamp(blindcohort_clock_timestamp_seconds))) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            The clock of {{ with $labels.replica }}replica {{ . }} of {{ $labels.group }}{{ else }}Prometheus{{ end }}
            differs from that of the coordinator's majority by {{ $value | humanizeDuration }}.

      - alert: BlindcohortScrapeFailing
        expr: up{job="blindcohort"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The operations listener at {{ $labels.instance }} does not answer.

      - alert: BlindcohortTrainingBlocked
        expr: max(last_over_time(blindcohort_training_state{state=~"blocked|setup"}[1m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A round is due and cannot open, or the cluster has no task or no shard.

      # Above the default upload window of 5 minutes, the longest regular phase.
      - alert: BlindcohortRoundWaiting
        # A restart of every replica resets the age, so the second term reads the scraped history: the last sample from at
        # least 7 minutes ago, however long a gap has followed it, shows the same phase of the same round as the last minute.
        expr: >-
          max by (phase) ((blindcohort_round_phase{phase!="idle"} == 1) * ignoring (phase) group_left () blindcohort_round_phase_age_seconds) > 420
          or (min by (phase) (min_over_time(blindcohort_round_phase{phase!="idle"}[7m])) == 1
          and on (phase) (last_over_time(blindcohort_round_phase[1d] offset 7m) == 1
          and ignoring (phase) last_over_time(blindcohort_round_number[1d] offset 7m) == scalar(max(last_over_time(blindcohort_round_number[1m])))
          unless ignoring (phase) last_over_time(blindcohort_task_sequence[1d] offset 7m) < scalar(max(last_over_time(blindcohort_task_sequence[1m])))))
        labels: {severity: warning}
        annotations:
          summary: The round has been in phase {{ $labels.phase }} for more than 7 minutes.

      - alert: BlindcohortRoundWithoutResult
        expr: max by (outcome) (blindcohort_last_round_outcome{outcome!="published"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The last round was {{ $labels.outcome }}.

      - alert: BlindcohortOverloaded
        expr: rate(blindcohort_refusals_total{listener="public", code="429"}[5m]) > 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests for lack of capacity."

      - alert: BlindcohortUnauthorizedRequests
        expr: increase(blindcohort_refusals_total{listener="public", code="403"}[1h]) > 100
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives requests with invalid or revoked credentials."

      - alert: BlindcohortCertificateExpiring
        expr: blindcohort_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of replica {{ $labels.replica }} of {{ $labels.group }} expires within 30 days.

      - alert: BlindcohortTaskExpiring
        expr: max(blindcohort_task_expiry_timestamp_seconds) - time() < 7 * 86400 unless max(blindcohort_training_state{state=~"complete|untrained"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The task expires within 7 days, or has expired.

      - alert: BlindcohortAddressDisallowed
        expr: max(last_over_time(blindcohort_task_disallowed_addresses[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The task does not allow meters to dial every replica.

      - alert: BlindcohortWeatherOutdated
        expr: max(blindcohort_weather_end_timestamp_seconds) < time()
        labels: {severity: warning}
        annotations:
          summary: The published weather has ended, so meters forecast without it.

      - alert: BlindcohortNothingTrained
        expr: max(blindcohort_training_state{state="untrained"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The task's steps are used up, and none of them released a slot.

      - alert: BlindcohortTrainingComplete
        expr: max(blindcohort_training_state{state="complete"}) == 1
        labels: {severity: info}
        annotations:
          summary: The task's training steps are done. Back up the models.
