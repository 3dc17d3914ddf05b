// Package scenario parses and validates the TOML files that describe a
// simulation: a fleet, its traffic, its faults and the pass criteria.
//
// Call [Load] or [Parse]. The result has every default filled in.
// docs/spec/scenarios.md is the key reference.
package scenario

import (
	"slices"
	"time"

	"blindcohort/internal/forecasting/synthetic"
)

// Scenario is a validated scenario file. Rounds start at 1.
type Scenario struct {
	Name          string
	Seed          uint64
	EnrolledCount int // in round 1; these meters have the IDs 0 to EnrolledCount-1
	OnlineCount   PerRound[int]
	RoundCount    int
	SlotCount     int
	Assignment    Assignment
	Learner       Learner
	Deployment    Deployment
	// HasResultPolls makes meters wait for the end of their round and present their receipts.
	HasResultPolls bool
	// StartsWithoutTask makes each meter fetch the task in its first round, as one that has never reached a server does.
	StartsWithoutTask bool

	// MeasurementRoundCount further rounds follow the RoundCount training rounds.
	MeasurementRoundCount int

	// The zero value of these fields leaves the choice to the simulator.
	UploadWindow            PerRound[time.Duration]
	ParameterCount          int
	CommitteeRotationRounds int
	ShardCount              int
	ReplicaCount            int
	MaxServerCount          int // only with DeploymentCluster
	CoresPerServer          int // only with DeploymentCluster

	Policy Policy
	// Groups is never empty and has each profile at most once. With
	// AssignmentFixed, a group's index is its slot.
	Groups []Group
	// Links is never empty: the default is one unlimited link.
	Links     []Link
	Arrival   Arrival
	Bursts    []Burst
	HotRanges []HotRange
	Retries   Retries
	Churn     Churn
	Drifts    []Drift
	Data      Data
	Dishonest []Dishonest
	Faults    []Fault
	Pass      Pass
}

// PerRound holds no value (the key is absent), one value for all rounds, or
// one value for each round.
type PerRound[T any] []T

// IsSet reports whether the key was present.
func (p PerRound[T]) IsSet() bool { return len(p) > 0 }

// GetValue returns the value for round, or the zero value if the key is absent.
func (p PerRound[T]) GetValue(round int) T {
	switch len(p) {
	case 0:
		var zero T
		return zero
	case 1:
		return p[0]
	}
	return p[min(round, len(p))-1] // measurement rounds have the value of the last training round
}

// IDRange is the half-open range of meter IDs from Start to End. An absent
// id_range key gives [AllIDs].
type IDRange struct{ Start, End int }

// AllIDs contains the ID of every meter that a scenario can enroll.
var AllIDs = IDRange{Start: 0, End: maxMeterCount}

// Contains reports whether id is in the range.
func (r IDRange) Contains(id int) bool { return r.Start <= id && id < r.End }

// Assignment says how a meter's slot is chosen.
type Assignment string

// The values of the assignment key.
const (
	AssignmentLearned Assignment = "learned" // the meter selects its slot
	AssignmentFixed   Assignment = "fixed"   // the simulator substitutes the true group
)

// Learner says what the meters train.
type Learner string

// The values of the learner key.
const (
	LearnerForecaster    Learner = "forecaster"
	LearnerLinearMixture Learner = "linear_mixture"
)

// Deployment says where servers and meters run.
type Deployment string

// The values of the deployment key.
const (
	DeploymentSingleMachine Deployment = "single_machine"
	DeploymentCluster       Deployment = "cluster"
)

// Policy holds the task policy's parameters that a scenario can override.
type Policy struct {
	Epsilon           float64
	Delta             float64
	MaxParticipations int
	MinUploadFraction float64
	StolenKeyBound    *int // nil leaves the choice to the planner
	// RoundSize is the mean sample of a round with the most online meters. Zero lets every meter join every round.
	RoundSize       int
	HalvesGradients bool
}

// Group is the set of meters with one consumption profile.
type Group struct {
	Profile synthetic.Profile
	Share   float64
	IDRange IDRange // contains all initial members
	// OnlineCount, if set, is exact, and exempts the group's members from
	// Churn.DropoutFraction and Data.EmptyFraction.
	OnlineCount PerRound[int]
}

// Link describes the network connection and the CPU of a class of meters.
type Link struct {
	Technology         string
	Share              float64
	UplinkKbitPerS     float64 // median; 0 is unlimited
	DownlinkKbitPerS   float64 // median; 0 is unlimited
	RateSigma          float64
	RTT                time.Duration
	ResetProbability   float64
	MetersPerSegment   int // 0 if the link has no shared segments
	SegmentKbitPerS    float64
	CPUSlowdown        float64 // at least 1
	MinReceiptFraction PerRound[float64]
}

// Distribution is the distribution of arrival times.
type Distribution string

// The values of the arrival.distribution key.
const (
	DistributionUniform   Distribution = "uniform"   // from 0 to twice the median
	DistributionLognormal Distribution = "lognormal" // Shape is sigma
	DistributionPareto    Distribution = "pareto"    // Shape is alpha
)

// Arrival is the delay from the opening of a round to a meter's first request.
type Arrival struct {
	Distribution Distribution
	Median       time.Duration
	Shape        float64
}

// Burst makes Fraction of the online meters in IDRange arrive uniformly from
// Start to Start+Width in Round.
type Burst struct {
	Round    int
	Fraction float64
	IDRange  IDRange
	Start    time.Duration
	Width    time.Duration
}

// HotRange makes meters more likely to be online, or repeats their requests.
type HotRange struct {
	IDRange           IDRange
	OnlineWeight      float64
	RequestMultiplier int
}

// Retries holds the fractions of online meters with each retry behavior.
type Retries struct {
	StormFraction       float64
	StormInterval       time.Duration
	DuplicateFraction   float64
	ConflictingFraction float64
	StaleRoundFraction  float64
	TruncatedFraction   float64
	LostReceiptFraction float64
}

// Churn holds the changes to the fleet in each round. Turnover, joins and
// removals happen between rounds, so they first affect round 2.
type Churn struct {
	TurnoverFraction  float64
	DropoutFraction   float64
	HasSilentDropouts bool // a dropout sends no FIN or reset
	RebootFraction    float64
	JoinCount         int
	LeaveCount        int
}

// Drift moves Fraction of one group to another, evenly from FirstRound to
// LastRound inclusive. Both profiles are in Scenario.Groups.
type Drift struct {
	Fraction    float64
	FromProfile synthetic.Profile
	ToProfile   synthetic.Profile
	FirstRound  int
	LastRound   int
}

// Data describes the meters' synthetic readings.
type Data struct {
	IntervalMinutes int
	HistoryDays     int
	StartDayOfYear  int
	DaysPerRound    int
	GapFraction     float64
	GapMeanHours    float64
	EmptyFraction   float64
	OutlierFraction float64
}

// Pass holds the pass criteria. A field with the zero value is not checked.
type Pass struct {
	MaxRoundTime         PerRound[time.Duration]
	MaxTotalTime         time.Duration
	MinReceiptFraction   PerRound[float64]
	MaxReceiptP99        time.Duration
	MaxBytesPerMeter     int
	RequiredReleaseCount int
	MinGapClosure        *float64
	MinPurity            float64
	MaxEpsilon           float64
	Delta                float64 // at which MaxEpsilon applies; always set

	MaxChargedWithoutReceiptFraction PerRound[float64] // of the roster; 0 is a limit too
}

// FindGroup returns the index of the group with profile, or -1.
func (s *Scenario) FindGroup(profile synthetic.Profile) int {
	for index, group := range s.Groups {
		if group.Profile == profile {
			return index
		}
	}
	return -1
}

// ScaleToSample returns the mean number of meters that a round samples among onlineCount.
func (s *Scenario) ScaleToSample(onlineCount int) int {
	if s.Policy.RoundSize == 0 {
		return onlineCount
	}
	return int(int64(onlineCount) * int64(s.Policy.RoundSize) / int64(slices.Max(s.OnlineCount)))
}

// CountMeters returns the number of meters that are enrolled at any time of
// the run. Their IDs are consecutive from 0.
func (s *Scenario) CountMeters() int {
	return s.EnrolledCount + s.Churn.JoinCount*(s.RoundCount-1)
}

// CountAllRounds returns the number of training and measurement rounds.
func (s *Scenario) CountAllRounds() int { return s.RoundCount + s.MeasurementRoundCount }

// IsMeasurementRound reports whether round follows the training rounds.
func (s *Scenario) IsMeasurementRound(round int) bool { return round > s.RoundCount }

// CountProfileYears returns the number of uploads that the policy reserves for load profiles.
func (s *Scenario) CountProfileYears() int { return min(s.MeasurementRoundCount, 1) }
