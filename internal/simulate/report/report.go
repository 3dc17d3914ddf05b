// Package report turns what a simulation observed into its report, and checks the promises and the
// scenario's pass criteria. It performs no I/O. docs/spec/simulator.md describes each field.
package report

import (
	"fmt"
	"slices"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/privacy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
)

// Report is the result of a simulation. It passed if it has no violations.
type Report struct {
	Name       string   `json:"name"`
	Violations []string `json:"violations"`
	Warnings   []string `json:"warnings"`
	Shortcuts  []string `json:"shortcuts"`

	Policy           policy.Policy `json:"policy"`
	ShardCount       int           `json:"shard_count"`
	ReplicaCount     int           `json:"replica_count"`
	LoadProcessCount int           `json:"load_process_count"`

	TotalSeconds float64      `json:"total_s"`
	EpsilonMax   float64      `json:"epsilon_max"`
	Rounds       []Round      `json:"rounds"`
	ForecastMAE  *ForecastMAE `json:"forecast_mae,omitempty"`
	// Agreement is that after the last training round, or nil if the slots were not scored.
	*Agreement

	// DemandErrorPercent and Groups come from the measurement rounds.
	DemandErrorPercent *float64               `json:"demand_error_percent,omitempty"`
	Groups             []profiles.Description `json:"groups,omitempty"`
}

// ForecastMAE holds day-ahead mean absolute errors in kWh per hour, on held-out days.
type ForecastMAE struct {
	Untrained float64 `json:"untrained"` // the models before round 1
	System    float64 `json:"system"`
	Shared    float64 `json:"shared"`
	Oracle    float64 `json:"oracle"`
	// Unencrypted is the same private training without the cluster, as the evaluate command runs it.
	Unencrypted float64 `json:"unencrypted,omitzero"`
}

// Round describes one round.
type Round struct {
	Round           int                `json:"round"`
	RoundID         protocol.RoundID   `json:"round_id"`
	IsMeasurement   bool               `json:"is_measurement,omitempty"`
	Outcome         control.Outcome    `json:"outcome"`
	Reason          string             `json:"reason,omitempty"`
	DurationSeconds float64            `json:"duration_s"`
	PrefetchSeconds float64            `json:"prefetch_s,omitzero"` // before the round
	PhaseSeconds    map[string]float64 `json:"phase_s"`
	IdleSeconds     float64            `json:"idle_s"`

	ReplacedCommitteeCount int `json:"replaced_committee_count"`

	OnlineCount  int `json:"online_count"`
	SampledCount int `json:"sampled_count"` // the online meters that could take part
	// UnsampledContactCount is the number of refreshes and wake-ups of the others.
	UnsampledContactCount int `json:"unsampled_contact_count,omitzero"`
	RosterCount           int `json:"roster_count"`
	ReceiptCount          int `json:"receipt_count"`
	// With result polls, ResultCount meters fetched the next bundle within ResultSeconds after the round.
	ResultCount   int     `json:"result_count,omitzero"`
	ResultSeconds float64 `json:"result_s,omitzero"`
	Receipts
	// ChargedWithoutReceiptCount is the number of honest meters that spent privacy budget and have no receipt, eligible or not.
	ChargedWithoutReceiptCount int `json:"charged_without_receipt_count"`
	// MissedCounts holds the eligible meters without a receipt, by the result of [classifyMiss].
	MissedCounts map[string]int `json:"missed_counts"`
	// MissedCountsByLoad holds the same meters by load process. One large value points to a slow load machine.
	MissedCountsByLoad []int  `json:"missed_counts_by_load"`
	Links              []Link `json:"links"`

	DishonestReceiptCount int `json:"dishonest_receipt_count"`
	// The dishonest meters that the cluster's status lists for this round.
	InvalidUploadCount int `json:"invalid_upload_count"`
	InvalidDealCount   int `json:"invalid_deal_count"`

	ReceiptP50Seconds  float64 `json:"receipt_p50_s"`
	ReceiptP99Seconds  float64 `json:"receipt_p99_s"`
	ReceiptMaxSeconds  float64 `json:"receipt_max_s"`
	UploadP50Seconds   float64 `json:"upload_p50_s"`
	UploadP99Seconds   float64 `json:"upload_p99_s"`
	SessionP50Seconds  float64 `json:"session_p50_s"`
	SessionP99Seconds  float64 `json:"session_p99_s"`
	LoadWaitP50Seconds float64 `json:"load_wait_p50_s"`
	LoadWaitP99Seconds float64 `json:"load_wait_p99_s"`
	ReceiptsPerSecond  float64 `json:"receipts_per_s"`

	UploadBytes       int   `json:"upload_bytes"`
	BytesPerMeter     int64 `json:"bytes_per_meter"`
	KeyHolderBytesMax int64 `json:"key_holder_bytes_max"`

	RequestsPerMeter    float64 `json:"requests_per_meter"`
	ConnectionsPerMeter float64 `json:"connections_per_meter"`

	ServerCPUSeconds    float64            `json:"server_cpu_s"`
	ServerPeakRSSBytes  int64              `json:"server_peak_rss_bytes"`
	MachinePeakRSSBytes int64              `json:"machine_peak_rss_bytes"`
	ServerVerifyMs      float64            `json:"server_verify_ms"`
	LoadCPUSeconds      float64            `json:"load_cpu_s"`
	LoadMemoryBytes     int64              `json:"load_memory_bytes"`
	MeterCPUMs          map[string]float64 `json:"meter_cpu_ms"`

	FaultsStarted int     `json:"faults_started"`
	Slots         []Slot  `json:"slots"`
	ForecastMAE   float64 `json:"forecast_mae,omitempty"` // of the models that the round published
}

// Receipts counts the meters that could get a receipt, and the share of them that did. Without such meters
// the share is 0, so that a round in which none could take part meets no min_receipt_fraction.
type Receipts struct {
	EligibleCount   int     `json:"eligible_count"`
	ReceiptFraction float64 `json:"receipt_fraction"`
}

// Link holds the receipts of the meters on one of the scenario's links.
type Link struct {
	Technology string `json:"technology"`
	// NeverReceiptedCount is the number of the eligible meters that have no receipt of this round or an earlier one.
	NeverReceiptedCount int `json:"never_receipted_count"`
	Receipts
}

// Slot describes one slot's total.
type Slot struct {
	TrueCount int  `json:"true_count"` // receipted meters with a real update in this slot
	Released  bool `json:"released"`
	Exact     bool `json:"exact"` // false unless released
	// NoiseVarianceRatio is the variance of the total's noise over the variance that the policy requires.
	NoiseVarianceRatio float64 `json:"noise_variance_ratio,omitempty"`
}

// CountReleased returns the number of slots that the round released.
func (r *Round) CountReleased() (count int) {
	for _, slot := range r.Slots {
		if slot.Released {
			count++
		}
	}
	return count
}

// Builder fills in a [Report], one round at a time.
type Builder struct {
	Report
	// AllowsOtherMeters means that meters outside the simulation may take part.
	AllowsOtherMeters bool

	scenario            *scenario.Scenario
	population          *population.Population
	participationCounts map[identity.MeterID]int
	receiptedMeters     map[identity.MeterID]bool
	isMeasured          map[identity.MeterID]bool
	bundleDigests       map[protocol.RoundID]wire.Digest
	justifiedFaults     map[protocol.RoundID]map[control.MeterFault]bool
}

// NewBuilder returns the builder of a run of s. Set its Policy before the first round.
func NewBuilder(s *scenario.Scenario, p *population.Population) *Builder {
	return &Builder{
		Report:              Report{Name: s.Name, Violations: []string{}, Warnings: []string{}, Shortcuts: load.Shortcuts, Rounds: []Round{}},
		scenario:            s,
		population:          p,
		participationCounts: map[identity.MeterID]int{}, receiptedMeters: map[identity.MeterID]bool{},
		isMeasured:      map[identity.MeterID]bool{},
		bundleDigests:   map[protocol.RoundID]wire.Digest{},
		justifiedFaults: map[protocol.RoundID]map[control.MeterFault]bool{},
	}
}

// AddViolation makes the run fail.
func (b *Builder) AddViolation(format string, arguments ...any) {
	b.Violations = append(b.Violations, fmt.Sprintf(format, arguments...))
}

// AddWarning notes something that does not make the run fail.
func (b *Builder) AddWarning(format string, arguments ...any) {
	b.Warnings = append(b.Warnings, fmt.Sprintf(format, arguments...))
}

// Finish checks the criteria that concern the whole run. TotalSeconds and ForecastMAE must be set.
func (b *Builder) Finish() *Report {
	pass, maxCount := &b.scenario.Pass, 0
	for _, count := range b.participationCounts {
		maxCount = max(maxCount, count)
	}
	if maxCount > 0 {
		b.EpsilonMax = privacy.ComputeEpsilon(float64(maxCount)*b.Policy.ComputeParticipationCost(), pass.Delta)
	}
	if maxCount > b.Policy.MaxParticipations {
		b.AddViolation("a meter encrypted in %d rounds, above max_participations %d", maxCount, b.Policy.MaxParticipations)
	}
	const roundingError = 1e-9
	if pass.MaxEpsilon > 0 && b.EpsilonMax > pass.MaxEpsilon*(1+roundingError) {
		b.AddViolation("epsilon is %.4g at delta %g, above max_epsilon %g", b.EpsilonMax, pass.Delta, pass.MaxEpsilon)
	}
	if limit := pass.MaxTotalTime.Seconds(); limit > 0 && b.TotalSeconds > limit {
		b.AddViolation("the run took %.1f s, above max_total_s %g", b.TotalSeconds, limit)
	}
	if limit, mae := pass.MinGapClosure, b.ForecastMAE; limit != nil && mae == nil {
		b.AddViolation("min_gap_closure is %g, but no forecast was scored", *limit)
	} else if limit != nil && mae.Shared-mae.System < *limit*(mae.Shared-mae.Oracle) {
		b.AddViolation("the forecast error is %.5f, between %.5f (shared) and %.5f (oracle): it closes %.2f of the gap, below min_gap_closure %g",
			mae.System, mae.Shared, mae.Oracle, (mae.Shared-mae.System)/(mae.Shared-mae.Oracle), *limit)
	}
	b.checkPurity()
	return &b.Report
}

// ComputeQuantile returns the smallest of values that at least the given fraction of them do not
// exceed, or zero if there are none. It sorts values.
func ComputeQuantile[T ~int64](values []T, fraction float64) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-1-min(int((1-fraction)*float64(len(values))+1e-9), len(values)-1)]
}
