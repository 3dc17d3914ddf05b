// Package overview turns the coordinator's status into what an operator wants to know: whether
// training needs attention, how far the round is, how much privacy is spent, and how updates are
// encrypted. The status command, the metrics and the dashboard all show a [Report]; get one with [Fetch].
package overview

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// HistoryCount is the most finished rounds in a report.
const HistoryCount = 256

// Report is the coordinator's status with the figures that follow from it.
type Report struct {
	*control.Status
	State    State    `json:"state"`
	Outages  []string `json:"outages,omitempty"`  // each ends with its remedy
	Warnings []string `json:"warnings,omitempty"` // each ends with its remedy
	// Remedies says what to do about replicas that wait for absent members.
	Remedies []string `json:"remedies,omitempty"`
	// The other fields are empty until the cluster has a task.
	Progress   []Counter   `json:"progress,omitempty"`
	Training   *Training   `json:"training,omitempty"`
	Privacy    *Privacy    `json:"privacy,omitempty"`
	Encryption *Encryption `json:"encryption,omitempty"`
}

// State classifies what training is doing.
type State string

// The states. All but StateRunning, StatePaused and StateComplete need an operator.
const (
	StateSetup     State = "setup"     // the cluster has no task or no shard yet
	StateRunning   State = "running"   // a round is open, or the next one is scheduled
	StateOutage    State = "outage"    // training would run, but a group lacks a leader or a majority
	StatePaused    State = "paused"    // an operator has paused training, and no round is open
	StateComplete  State = "complete"  // every training step of the task is done
	StateUntrained State = "untrained" // the task's steps are used up, and none of them released a slot
	StateBlocked   State = "blocked"   // a round is due and cannot open
	StateHalted    State = "halted"    // the coordinator paused itself after repeated failures or its own loss of state
)

// States lists every [State].
var States = []State{StateSetup, StateRunning, StateOutage, StatePaused, StateComplete, StateUntrained, StateBlocked, StateHalted}

// openingTimeout is how long a round may be overdue before training counts as blocked.
const openingTimeout = 3 * time.Second

// Counter counts one kind of response in the current round.
type Counter struct {
	Name          string `json:"name"`
	Count         int    `json:"count"`
	RequiredCount int    `json:"required_count"` // zero while it is unknown
	// IsPartial means that Count may lack the responses of a shard that is unavailable.
	IsPartial bool `json:"is_partial,omitempty"`
}

// Encryption holds the lattice parameters of the latest roster, or of the largest permitted one
// before the task's first round.
type Encryption struct {
	RosterSize       int           `json:"roster_size"`
	Header           lattice.Layer `json:"header"`
	Body             lattice.Layer `json:"body"`
	CiphertextBytes  int           `json:"ciphertext_bytes"`
	CommitteeSize    int           `json:"committee_size"`
	Threshold        int           `json:"threshold"`
	Quorum           int           `json:"quorum"`
	ReleaseThreshold float64       `json:"release_threshold"` // the noised count that a slot needs if the whole roster uploads
}

// Fetch asks all of the coordinator's replicas at once, so that a silent one costs no time, and
// returns the leader's report. Once a majority has failed, it waits for the others only for [control.SplitDeadline],
// so that a silent former leader leaves time to ask again.
func Fetch(ctx context.Context, client *control.Client, peerAddresses []string) (*Report, error) {
	return FetchWithHistory(ctx, client, peerAddresses, HistoryCount)
}

// FetchWithHistory is [Fetch] for a report that derives from only the last historyCount rounds.
func FetchWithHistory(ctx context.Context, client *control.Client, peerAddresses []string, historyCount int) (*Report, error) {
	type reply struct {
		status *control.Status
		err    error
	}
	replies := make(chan reply, len(peerAddresses))
	for _, address := range peerAddresses {
		go func() {
			status, err := client.NewGroup(address).GetStatus(ctx, historyCount)
			replies <- reply{status, err}
		}()
	}
	failures := []error{errors.New("no replica answers as the coordinator's leader")}
	var expired <-chan time.Time
	for index := range peerAddresses {
		if index == len(peerAddresses)/2+1 {
			expired = time.After(control.SplitDeadline(ctx, len(peerAddresses)))
		}
		select {
		case next := <-replies:
			if next.err == nil {
				return NewReport(next.status)
			}
			failures = append(failures, next.err)
		case <-expired:
			return nil, errors.Join(failures...)
		}
	}
	return nil, errors.Join(failures...)
}

// NewReport derives a report from a status that was requested with [HistoryCount] rounds.
func NewReport(status *control.Status) (*Report, error) {
	report := &Report{Status: status, State: classifyState(status), Outages: listOutages(status), Remedies: ListRemedies(ListReplicas(status))}
	if (report.State == StateRunning || report.State == StateBlocked) && len(report.Outages) > 0 {
		report.State = StateOutage
	}
	report.Warnings = slices.Concat(ListClockWarnings(status, time.Now()), listUpgradeWarnings(status), listDegradationWarnings(status), listLossWarnings(status),
		listReplicaCertificateWarnings(status, time.Now()))
	if status.Policy == nil {
		return report, nil
	}
	rosterSize := findLatestRosterSize(status)
	parameters, err := lattice.Derive(status.Policy.GetLatticeSpec(rosterSize))
	if err != nil {
		return nil, fmt.Errorf("parameters of task %d: %w", status.Policy.Sequence, err)
	}
	if report.Training = summarizeTraining(status, parameters); report.State == StateComplete && report.Training.hasReleasedNothing() {
		report.State = StateUntrained
	}
	report.Progress, report.Privacy = report.listCounters(parameters), report.summarizePrivacy(slices.MaxFunc([]time.Time{time.Now(), status.Time}, time.Time.Compare))
	report.Warnings = slices.Concat(report.Warnings, report.Training.listWarnings(), report.listTaskWarnings(time.Now()),
		report.listDrawWarnings(), report.listBudgetWarnings(), report.listLossWarnings())
	report.Encryption = &Encryption{
		RosterSize:       rosterSize,
		CiphertextBytes:  parameters.GetCiphertextSize(),
		CommitteeSize:    lattice.CommitteeSize,
		Threshold:        lattice.Threshold,
		Quorum:           policy.Quorum,
		ReleaseThreshold: parameters.ReleaseThreshold(rosterSize),
	}
	report.Encryption.Header, report.Encryption.Body = parameters.DescribeLayers()
	return report, nil
}

// ListPhases returns all phases in order.
func ListPhases() []protocol.Phase {
	var phases []protocol.Phase
	for phase := protocol.PhaseIdle; phase <= protocol.PhaseDecrypt; phase++ {
		phases = append(phases, phase)
	}
	return phases
}

// HasReached reports whether the current round is in phase or a later one.
func HasReached(status *control.Status, phase protocol.Phase) bool {
	for _, candidate := range ListPhases()[phase:] {
		if candidate.String() == status.Phase {
			return true
		}
	}
	return false
}

func classifyState(status *control.Status) State {
	switch {
	case HasReached(status, protocol.PhaseCheckIn):
		return StateRunning
	case status.Policy == nil:
		return StateSetup
	case status.HaltReason != "":
		return StateHalted
	case int(status.Step) > status.Policy.Recipe.RoundCount && !status.IsMeasuring():
		return StateComplete
	case len(status.Groups) == 1: // the coordinator alone
		return StateSetup
	case status.RemainingRoundCount == 0 && !status.IsMeasuring():
		return StatePaused
	case hasExhaustedDraws(status):
		return StateBlocked
	case isWaitingForDraw(status) || isWaitingForWindow(status):
		return StateRunning
	case max(status.PhaseSeconds, status.IdleSeconds) > status.Schedule.RoundInterval.Seconds()+openingTimeout.Seconds():
		return StateBlocked
	}
	return StateRunning
}

// hasRoster reports whether a finished round belongs to the current task and got past check-in.
func hasRoster(status *control.Status, summary *control.RoundSummary) bool {
	return summary.Round.GetSequence() == status.Policy.Sequence && summary.RosterCount >= status.Policy.MinRosterSize
}

func findLatestRosterSize(status *control.Status) int {
	size := status.Policy.MaxRosterSize
	for index := range status.History {
		if hasRoster(status, &status.History[index]) {
			size = status.History[index].RosterCount
		}
	}
	// The count is zero while the leader has not heard from the shards.
	if HasReached(status, protocol.PhaseDeal) && status.RosterCount >= status.Policy.MinRosterSize {
		size = status.RosterCount
	}
	return min(size, status.Policy.MaxRosterSize)
}

func (r *Report) listCounters(parameters *lattice.Parameters) []Counter {
	requiredReceiptCount := 0
	if HasReached(r.Status, protocol.PhaseDeal) {
		requiredReceiptCount = parameters.GetMinContributorCount()
	}
	isPartial := HasReached(r.Status, protocol.PhaseCheckIn) && hasUnavailableShard(r.Status)
	return []Counter{
		{"check_ins", r.RosterCount, r.Policy.MinRosterSize, isPartial},
		{"committee_tickets", r.TicketCount, lattice.CommitteeSize, isPartial},
		{"deals", r.Committee.DealCount, lattice.Threshold, false},
		{"reviews", r.Committee.ReviewCount, policy.Quorum, false},
		{"signatures", r.Committee.SignatureCount, policy.Quorum, false},
		{"confirmations", r.Committee.ConfirmationCount, policy.ConfirmationQuorum, false},
		{"receipts", r.ReceiptCount, requiredReceiptCount, false}, // from the coordinator's own checkpoints
		{"attested_ranges", r.Committee.AttestedRangeCount, r.Committee.RangeCount, false},
		{"endorsements", r.Committee.EndorsementCount, policy.Quorum, false},
		{"gate_shares", r.Committee.GateCount, lattice.AgreementQuorum, false},
		{"release_shares", r.Committee.ReleaseCount, lattice.AgreementQuorum, false},
	}
}
