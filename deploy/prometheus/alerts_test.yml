# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster that idles between rounds raises nothing
    interval: 1m
    input_series:
      - {series: 'blindcohort_training_state{state="running"}', values: 1x30}
      - {series: 'blindcohort_training_state{state="halted"}', values: 0x30}
      - {series: 'blindcohort_round_phase{phase="idle"}', values: 1x30}
      - {series: 'blindcohort_round_phase{phase="upload"}', values: 0x30}
      - {series: blindcohort_round_phase_age_seconds, values: 0+60x30}
      - {series: 'blindcohort_last_round_outcome{outcome="published"}', values: 1x30}
      - {series: 'blindcohort_last_round_outcome{outcome="refused"}', values: 0x30}
      - {series: blindcohort_clock_timestamp_seconds, values: 1+60x30}
      - {series: blindcohort_certificate_expiry_timestamp_seconds, values: 31536000x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: a waiting round names its phase
    interval: 1m
    input_series:
      - {series: 'blindcohort_round_phase{phase="endorse"}', values: 1x10}
      - {series: 'blindcohort_round_phase{phase="upload"}', values: 0x10}
      - {series: blindcohort_round_phase_age_seconds, values: 0+60x10}
    alert_rule_test:
      - {alertname: BlindcohortRoundWaiting, eval_time: 6m, exp_alerts: []}
      - alertname: BlindcohortRoundWaiting
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, phase: endorse}
            exp_annotations: {summary: The round has been in phase endorse for more than 7 minutes.}

  - name: a rolling restart does not resolve a waiting round, and the next round does
    interval: 1m
    input_series:
      - {series: 'blindcohort_round_phase{phase="endorse"}', values: 1x14}
      - {series: blindcohort_round_number, values: 1x11 2x2}
      - {series: blindcohort_round_phase_age_seconds, values: 0+60x8 0+60x2 0+60x2}
    alert_rule_test:
      - {alertname: BlindcohortRoundWaiting, eval_time: 6m, exp_alerts: []}
      - alertname: BlindcohortRoundWaiting
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, phase: endorse}
            exp_annotations: {summary: The round has been in phase endorse for more than 7 minutes.}
      - {alertname: BlindcohortRoundWaiting, eval_time: 13m, exp_alerts: []}

  - name: a second total loss of the coordinator is reported although the count stays 1
    interval: 1m
    input_series:
      - {series: 'blindcohort_state_losses_total{group="coordinator"}', values: 1x4}
      - {series: 'blindcohort_state_loss_timestamp_seconds{group="coordinator"}', values: 0 0 0 180 180}
    alert_rule_test:
      - {alertname: BlindcohortStateLost, eval_time: 2m, exp_alerts: []}
      - alertname: BlindcohortStateLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, group: coordinator}
            exp_annotations: {summary: "coordinator has lost a majority of its disks. A round that was open was refused, or its outcome is unknown."}

  - name: lost state is reported although another leader exports it
    interval: 1m
    input_series:
      - {series: 'blindcohort_state_loss_timestamp_seconds{instance="a", group="shard-0"}', values: 0 0 0 stale}
      - {series: 'blindcohort_state_loss_timestamp_seconds{instance="b", group="shard-0"}', values: _ _ _ 170 170}
    alert_rule_test:
      - {alertname: BlindcohortStateLost, eval_time: 2m, exp_alerts: []}
      - alertname: BlindcohortStateLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, group: shard-0}
            exp_annotations: {summary: "shard-0 has lost a majority of its disks. A round that was open was refused, or its outcome is unknown."}

  - name: faulty meters are reported until they are revoked
    interval: 1m
    input_series:
      - {series: 'blindcohort_faulty_meters{instance="a", fault="invalid_upload"}', values: 0 2 2 0}
    alert_rule_test:
      - {alertname: BlindcohortMeterFault, eval_time: 0m, exp_alerts: []}
      - alertname: BlindcohortMeterFault
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, fault: invalid_upload}
            exp_annotations: {summary: 2 unrevoked meters have the fault invalid_upload.}
      - {alertname: BlindcohortMeterFault, eval_time: 3m, exp_alerts: []}

  - name: a suspicion is reported for a day, and not as a fault
    interval: 1m
    input_series:
      - {series: 'blindcohort_suspected_meters{instance="a", suspicion="disputed_deal"}', values: 0 1x1500}
    alert_rule_test:
      - {alertname: BlindcohortMeterFault, eval_time: 2m, exp_alerts: []}
      - alertname: BlindcohortMeterSuspected
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: info, suspicion: disputed_deal}
            exp_annotations: {summary: More meters are suspected of disputed_deal than a day ago. They may be honest.}
      - {alertname: BlindcohortMeterSuspected, eval_time: 1450m, exp_alerts: []}

  - name: a degraded replica is named between rounds too
    interval: 1m
    input_series:
      - {series: 'blindcohort_member_degraded{instance="a", group="shard-0", replica="1"}', values: 0x20}
      - {series: 'blindcohort_member_degraded{instance="a", group="shard-0", replica="2"}', values: 0 1 0x18}
    alert_rule_test:
      - alertname: BlindcohortReplicaDegraded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, group: shard-0, replica: "2"}
            exp_annotations: {summary: "Replica 2 of shard-0 is much slower than the others, or keeps failing."}
      - {alertname: BlindcohortReplicaDegraded, eval_time: 20m, exp_alerts: []}

  - name: a change of leader does not restart a timer
    interval: 1m
    input_series:
      - {series: 'blindcohort_member_serving{instance="a", group="shard-0", replica="2"}', values: 0 0 0 stale}
      - {series: 'blindcohort_member_serving{instance="b", group="shard-0", replica="2"}', values: _ _ _ 0 0 0 0}
    alert_rule_test:
      - alertname: BlindcohortReplicaDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, group: shard-0, replica: "2"}
            exp_annotations: {summary: Replica 2 of shard-0 is unreachable or recovering.}

  - name: the leader's metrics disappear
    interval: 1m
    input_series:
      - {series: 'blindcohort_training_state{state="running"}', values: 1 1 stale}
    alert_rule_test:
      - {alertname: BlindcohortNoCoordinatorLeader, eval_time: 1m, exp_alerts: []}
      - alertname: BlindcohortNoCoordinatorLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No replica reports as the coordinator's leader.}

  - name: a task warns a week before its expiry, unless it is complete
    interval: 1m
    input_series:
      - {series: blindcohort_task_expiry_timestamp_seconds, values: 604950x10}
      - {series: 'blindcohort_training_state{state="complete"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: BlindcohortTaskExpiring, eval_time: 2m, exp_alerts: []}
      - alertname: BlindcohortTaskExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The task expires within 7 days, or has expired."}
      - {alertname: BlindcohortTaskExpiring, eval_time: 8m, exp_alerts: []}

  - name: a cluster without a task warns after five minutes, and a task that trained nothing at once
    interval: 1m
    input_series:
      - {series: 'blindcohort_training_state{state="setup"}', values: 1x6 0x3}
      - {series: 'blindcohort_training_state{state="untrained"}', values: 0x7 1x2}
    alert_rule_test:
      - {alertname: BlindcohortTrainingBlocked, eval_time: 4m, exp_alerts: []}
      - alertname: BlindcohortTrainingBlocked
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A round is due and cannot open, or the cluster has no task or no shard."}
      - {alertname: BlindcohortNothingTrained, eval_time: 6m, exp_alerts: []}
      - alertname: BlindcohortNothingTrained
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The task's steps are used up, and none of them released a slot."}

  - name: an evaluation between the scrapes of two leaders restarts no timer
    interval: 30s
    input_series:
      - {series: 'blindcohort_member_serving{instance="a", group="shard-0", replica="3"}', values: 0x5 stale}
      - {series: 'blindcohort_member_serving{instance="b", group="shard-0", replica="3"}', values: _x7 0x7}
      - {series: 'blindcohort_training_state{instance="a", state="blocked"}', values: 1x5 stale}
      - {series: 'blindcohort_training_state{instance="b", state="blocked"}', values: _x7 1x7}
      - {series: 'blindcohort_task_disallowed_addresses{instance="a"}', values: 1x5 stale}
      - {series: 'blindcohort_task_disallowed_addresses{instance="b"}', values: _x7 1x7}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 6m, exp_samples: [{labels: "{}", value: 3}]}

  - name: a later round in the same phase after a gap is not waiting
    interval: 1m
    input_series:
      - {series: 'blindcohort_round_phase{instance="a", phase="upload"}', values: 1 1 stale _x7 1 1}
      - {series: 'blindcohort_round_phase_age_seconds{instance="a"}', values: 5 65 stale _x7 15 75}
      - {series: 'blindcohort_round_number{instance="a"}', values: 80 80 stale _x7 4800 4800}
      - {series: 'blindcohort_task_sequence{instance="a"}', values: 1 1 stale _x7 1 1}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BlindcohortRoundWaiting", alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BlindcohortRoundWaiting", alertstate="firing"})', eval_time: 10m, exp_samples: []}

  - name: the same number in a later task after a gap is not waiting
    interval: 1m
    input_series:
      - {series: 'blindcohort_round_phase{instance="a", phase="upload"}', values: 1 1 stale _x7 1 1}
      - {series: 'blindcohort_round_phase_age_seconds{instance="a"}', values: 5 65 stale _x7 15 75}
      - {series: 'blindcohort_round_number{instance="a"}', values: 80 80 stale _x7 80 80}
      - {series: 'blindcohort_task_sequence{instance="a"}', values: 1 1 stale _x7 2 2}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BlindcohortRoundWaiting", alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BlindcohortRoundWaiting", alertstate="firing"})', eval_time: 10m, exp_samples: []}

  - name: a round that outlasts a gap and a restart is waiting
    interval: 1m
    input_series:
      - {series: 'blindcohort_round_phase{instance="a", phase="upload"}', values: 1 1 stale _x7 1 1}
      - {series: 'blindcohort_round_phase_age_seconds{instance="a"}', values: 5 65 stale _x7 15 75}
      - {series: 'blindcohort_round_number{instance="a"}', values: 80 80 stale _x7 80 80}
      - {series: 'blindcohort_task_sequence{instance="a"}', values: 1 1 stale _x7 1 1}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BlindcohortRoundWaiting", alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BlindcohortRoundWaiting", alertstate="firing"})', eval_time: 10m, exp_samples: [{labels: "{}", value: 1}]}

  - name: a loss early in a gap of three days is reported for a day after the gap
    interval: 5m
    input_series:
      - {series: 'blindcohort_state_losses_total{instance="a", group="shard-0"}', values: 0 stale}
      - {series: 'blindcohort_state_losses_total{instance="b", group="shard-0"}', values: _x864 1x300}
      - {series: 'blindcohort_state_loss_timestamp_seconds{instance="a", group="shard-0"}', values: 0 stale}
      - {series: 'blindcohort_state_loss_timestamp_seconds{instance="b", group="shard-0"}', values: _x864 3600x300}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BlindcohortStateLost", alertstate="firing"})', eval_time: 72h, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: 'count(ALERTS{alertname="BlindcohortStateLost", alertstate="firing"})', eval_time: 95h, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: 'count(ALERTS{alertname="BlindcohortStateLost", alertstate="firing"})', eval_time: 97h, exp_samples: []}

  - name: a loss is reported without an earlier sample, and not again after a gap
    interval: 5m
    input_series:
      - {series: 'blindcohort_state_loss_timestamp_seconds{group="shard-0"}', values: _ 60 stale _x570 60x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BlindcohortStateLost", alertstate="firing"})', eval_time: 5m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: 'count(ALERTS{alertname="BlindcohortStateLost", alertstate="firing"})', eval_time: 48h, exp_samples: []}

  - name: weather is outdated after its last day
    interval: 1m
    input_series:
      - {series: blindcohort_weather_end_timestamp_seconds, values: 150x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BlindcohortWeatherOutdated", alertstate="firing"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BlindcohortWeatherOutdated", alertstate="firing"})', eval_time: 3m, exp_samples: [{labels: "{}", value: 1}]}

  - name: a wrong clock is reported, also if the whole cluster has it
    interval: 1m
    input_series:
      - {series: 'blindcohort_member_clock_offset_seconds{group="shard-0", replica="1"}', values: 2x5}
      - {series: 'blindcohort_member_clock_offset_seconds{group="shard-0", replica="2"}', values: -30x5}
      - {series: blindcohort_clock_timestamp_seconds, values: 7200+60x5}
    alert_rule_test:
      - {alertname: BlindcohortClockWrong, eval_time: 1m, exp_alerts: []}
      - alertname: BlindcohortClockWrong
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, group: shard-0, replica: "2"}
            exp_annotations: {summary: The clock of replica 2 of shard-0 differs from that of the coordinator's majority by 30s.}
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The clock of Prometheus differs from that of the coordinator's majority by 2h 0m 0s.}
