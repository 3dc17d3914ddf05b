package operations

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

const metricPrefix = "blindcohort_"

// RefusalCounter counts the requests that a server has refused.
type RefusalCounter struct{ counts *prometheus.CounterVec }

// NewRefusalCounter returns a counter at zero.
func NewRefusalCounter() *RefusalCounter {
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "refusals_total", Help: "Refused requests, by listener and HTTP status code.",
	}, []string{"listener", "code"})
	// A series that first appears with a positive value has no rate, so those with alerts start at zero.
	for _, code := range []protocol.Code{protocol.Unauthorized, protocol.Overloaded} {
		counts.WithLabelValues("public", strconv.Itoa(int(code)))
	}
	return &RefusalCounter{counts}
}

// CountRefusal records one refusal on the listener "public" or "peer".
func (c *RefusalCounter) CountRefusal(listener string, code protocol.Code) {
	c.counts.WithLabelValues(listener, strconv.Itoa(int(code))).Inc()
}

func newMetricsHandler(source *Source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		statusCollector{source}, source.Refusals.counts,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// statusCollector derives the metrics from the status at each scrape.
type statusCollector struct{ source *Source }

// Describe sends nothing, which the library defines as a collector whose set of metrics varies.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect adds the cluster's metrics on the coordinator's leader only, so that each has one series.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.source.GetReplicaStatus()
	collectReplica(metricWriter{metrics: metrics}, status)
	if c.source.FetchReport != nil && status.IsLeader {
		if report, err := c.source.fetchReport(context.Background()); err == nil {
			collectCluster(metricWriter{metrics: metrics}, report)
		}
	}
}

// metricWriter sends samples with a fixed set of labels.
type metricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w metricWriter) withLabels(labels prometheus.Labels) metricWriter {
	return metricWriter{w.metrics, labels}
}

func (w metricWriter) writeSample(kind prometheus.ValueType, name, help string, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, w.labels), kind, value)
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.writeSample(prometheus.GaugeValue, name, help, value)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func formatMemberLabels(status *control.ReplicaStatus) prometheus.Labels {
	return prometheus.Labels{"group": status.Group, "replica": strconv.FormatUint(status.ID, 10)}
}

func collectReplica(w metricWriter, status *control.ReplicaStatus) {
	versionLabels := formatMemberLabels(status)
	versionLabels["version"] = status.Version
	w.withLabels(versionLabels).writeFlag("replica_build_info", "1, with the version of the server's program as a label.", true)
	w = w.withLabels(formatMemberLabels(status))
	w.writeGauge("replica_outdated_meters", "IP addresses that have used an earlier wire version in the last one to two hours.", float64(status.OutdatedMeterCount))
	w.writeFlag("replica_serving", "1 if the replica has caught up and knows a leader.", status.IsServing)
	w.writeFlag("replica_leader", "1 if the replica leads its group.", status.IsLeader)
	w.writeGauge("replica_term", "The Raft term.", float64(status.Term))
	w.writeGauge("replica_commit_index", "The last log index known to be committed.", float64(status.CommitIndex))
	w.writeGauge("replica_applied_index", "The last log index applied.", float64(status.AppliedIndex))
	w.writeGauge("replica_log_bytes", "The size of the log on disk.", float64(status.LogBytes))
	w.writeGauge("replica_receipts", "Receipts of this shard in the current round.", float64(status.ReceiptCount))
	w.writeGauge("replica_active_uploads", "Uploads in transit to this replica.", float64(status.ActiveUploadCount))
	w.writeSample(prometheus.CounterValue, "replica_verifications_total", "Upload proofs that this replica has verified, valid or not.", float64(status.VerificationCount))
	w.writeSample(prometheus.CounterValue, "replica_verification_seconds_total", "The time of those verifications.", status.VerificationSeconds)
	w.writeGauge("replica_connections", "Open connections on the public listener.", float64(status.ConnectionCount))
	w.writeGauge("replica_deferred_meters", "Meters that the current phase needs, and that were told to return.", float64(status.DeferredCount))
	w.writeSample(prometheus.CounterValue, "replica_requests_total", "Requests on the public listener.", float64(status.RequestCount))
	w.writeGauge("certificate_expiry_timestamp_seconds", "When the server's certificate expires.", float64(status.CertificateExpiry.Unix()))
}

func collectCluster(w metricWriter, report *overview.Report) {
	for _, state := range overview.States {
		w.withLabels(prometheus.Labels{"state": string(state)}).writeFlag("training_state", "1 for the current state of training.", state == report.State)
	}
	for _, phase := range overview.ListPhases() {
		w.withLabels(prometheus.Labels{"phase": phase.String()}).writeFlag("round_phase", "1 for the current phase.", phase.String() == report.Phase)
	}
	w.writeGauge("round_phase_age_seconds", "How long the leader has observed the current phase.", report.PhaseSeconds)
	w.writeGauge("coordinator_loss_timestamp_seconds", "When the coordinator last recorded a loss of its own state, or 0.", float64(report.FindLastLossTime(control.CoordinatorGroup))/1e9)
	w.writeGauge("round_number", "Identifies the current round within its task. The numbers rise, but are not consecutive.", float64(report.Round.GetNumber()))
	w.writeGauge("round_opening_timestamp_seconds", "When the open round opened, or 0.", float64(report.OpeningUnixNano)/1e9)
	if !report.Time.IsZero() {
		w.writeGauge("clock_timestamp_seconds", "The time that a majority of the coordinator's clocks has reached.", float64(report.Time.UnixMilli())/1e3)
	}
	w.writeGauge("task_sequence", "The current task's sequence number.", float64(report.Round.GetSequence()))
	w.writeGauge("training_steps_completed", "Steps of the training schedule that are done.", float64(report.CountCompletedSteps()))
	for _, counter := range report.Progress {
		labeled := w.withLabels(prometheus.Labels{"kind": counter.Name})
		labeled.writeGauge("round_responses", "Responses in the current round.", float64(counter.Count))
		labeled.writeGauge("round_responses_required", "Responses that the current round needs; 0 while unknown.", float64(counter.RequiredCount))
	}
	for _, group := range report.Groups {
		w.withLabels(prometheus.Labels{"group": group.Name}).writeFlag("group_available", "1 if a leader and a majority of the group are serving.", group.IsAvailable)
		w.withLabels(prometheus.Labels{"group": group.Name}).writeSample(prometheus.CounterValue, "state_losses_total",
			"Times that the group has lost committed state, or may have. A shard's loss refuses the open round, and the coordinator's halts training.", float64(report.CountLosses(group.Name)))
		w.withLabels(prometheus.Labels{"group": group.Name}).
			writeGauge("state_loss_timestamp_seconds", "When a loss of the group was last recorded, or 0.", float64(report.FindLastLossTime(group.Name))/1e9)
		for _, member := range group.Replicas {
			w.withLabels(formatMemberLabels(&member.ReplicaStatus)).writeFlag("member_serving", "1 if the coordinator reaches the replica and it is serving.", member.IsServing)
			w.withLabels(formatMemberLabels(&member.ReplicaStatus)).writeFlag("member_degraded", "1 if a majority of its group finds the replica much slower than the others.", member.Degradation != "")
			if member.Error == "" && !report.Time.IsZero() {
				w.withLabels(formatMemberLabels(&member.ReplicaStatus)).
					writeGauge("member_clock_offset_seconds", "How far the replica's clock is ahead of the coordinator's majority.", member.ClockOffsetSeconds)
			}
		}
	}
	for _, kind := range control.ProvenKinds {
		faults := report.MeterFaults.SelectKinds(kind)
		w.withLabels(prometheus.Labels{"fault": string(kind)}).writeGauge("faulty_meters", "Unrevoked meters for which a replica has reported a fault of this kind.", float64(len(faults)))
		for _, fault := range faults {
			w.withLabels(prometheus.Labels{"fault": string(kind), "meter_id": strconv.FormatUint(uint64(fault.MeterID), 10)}).
				writeFlag("meter_fault", "1 for each unrevoked meter that has signed something that no correct meter does.", true)
		}
	}
	for _, kind := range control.SuspicionKinds {
		w.withLabels(prometheus.Labels{"suspicion": string(kind)}).
			writeGauge("suspected_meters", "Unrevoked meters under a suspicion of this kind. They may be honest.", float64(len(report.MeterSuspicions.SelectKinds(kind))))
	}
	if report.Policy != nil {
		collectTask(w, report)
	}
	if lease := report.Lease; lease != nil {
		w.writeGauge("task_expiry_timestamp_seconds", "When the task's lease ends.", float64(lease.Expiry.Unix()))
		w.writeGauge("task_disallowed_addresses", "Public addresses of replicas that the task does not allow meters to dial.", float64(len(lease.DisallowedAddresses)))
	}
	if len(report.History) > 0 {
		collectLastRound(w, &report.History[len(report.History)-1])
	}
}

func collectTask(w metricWriter, report *overview.Report) {
	epsilonBound := cmp.Or(report.Privacy.EpsilonBound, new(math.Inf(1)))
	spentEpsilon := cmp.Or(report.Privacy.MaxEpochEpsilonSpent, epsilonBound)
	w.writeGauge("privacy_epsilon_spent_max", "The epsilon of a home that uploaded in every recorded round of the budget, in any task; the bound if a loss of records is known.", *spentEpsilon)
	w.writeGauge("privacy_uploads_remaining_min", "The uploads that such a home has left; 0 if a loss of records is known.", float64(report.Privacy.MinRemainingUploadCount))
	w.writeGauge("privacy_epsilon_bound", "The most that a home can have spent of the budget, whatever the servers have recorded; +Inf if an earlier task is unknown.", *epsilonBound)
	w.writeGauge("privacy_epsilon_budget", "Each home's budget.", report.Policy.Epsilon)
	w.writeGauge("ciphertext_bytes", "The size of one meter's ciphertext.", float64(report.Encryption.CiphertextBytes))
	if draws := report.Draws; draws != nil {
		w.writeGauge("task_draws_remaining", "The most rounds that the task still permits.", float64(draws.RemainingCount))
		w.writeGauge("task_next_draw_timestamp_seconds", "Until when the next round must wait for its draw, or 0.", float64(max(draws.NextTime.Unix(), 0)))
	}
	days := cmp.Or(report.Weather, new(control.WeatherStatus))
	w.writeGauge("weather_coverage", "The number of days that the published weather has.", float64(days.DayCount))
	if days.DayCount > 0 {
		w.writeGauge("weather_start_timestamp_seconds", "The start of the first published day, taken as a day in UTC.", float64(days.FirstDate.Unix()))
		w.writeGauge("weather_end_timestamp_seconds", "The end of the last published day, taken as a day in UTC.", float64(report.GetWeatherEnd().Unix()))
	}
}

func collectLastRound(w metricWriter, summary *control.RoundSummary) {
	for _, outcome := range []control.Outcome{control.Published, control.Refused, control.Abandoned, control.Unknown} {
		w.withLabels(prometheus.Labels{"outcome": string(outcome)}).writeFlag("last_round_outcome", "1 for the outcome of the last finished round.", outcome == summary.Outcome)
	}
	w.writeGauge("last_round_step", "The training step of the last finished round, or 0 if it is unknown.", float64(summary.Step))
	w.writeGauge("last_round_end_timestamp_seconds", "When the last round finished, or 0 if that is unknown.", float64(summary.EndUnixNano)/1e9)
	w.writeGauge("last_round_duration_seconds", "The duration of the last finished round.", overview.SumDuration(summary).Seconds())
	w.writeGauge("last_round_check_ins", "The roster size of the last finished round; a lower bound if its outcome is unknown.", float64(summary.RosterCount))
	w.writeGauge("last_round_receipts", "The receipts of the last finished round; a lower bound if its outcome is unknown.", float64(summary.ReceiptCount))
	for index, slot := range summary.Slots {
		labeled := w.withLabels(prometheus.Labels{"slot": strconv.Itoa(index)})
		labeled.writeFlag("slot_released", "1 if the last finished round released the slot.", slot.Released)
		if slot.Released {
			labeled.writeGauge("slot_noised_size", "The noised number of meters in a released slot.", slot.Size)
		}
		if slot.Released && !summary.IsMeasurement {
			labeled.writeGauge("slot_noised_loss", "The noised loss of a released slot.", slot.Loss)
		}
	}
}
