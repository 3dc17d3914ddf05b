package scenario

import (
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/platform/tomlfile"
	"blindcohort/internal/protocol/policy"
)

// Limits on a scenario, which bound the simulator's time and memory.
const (
	maxFileSize     = 256 << 10
	maxMeterCount   = 10_000_000
	maxRoundCount   = 10_000
	maxSessionCount = 200_000_000 // online meters, summed over all rounds
	maxSlotCount    = 64
	maxReplicaCount = 9
	maxServerCount  = 1_000
)

// Load reads and parses the scenario file at path.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Parse parses and validates a scenario. An error in valid TOML is a [*KeyError].
func Parse(data []byte) (*Scenario, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("file size exceeds the limit of %d bytes", maxFileSize)
	}
	var values map[string]any
	if err := tomlfile.Decode(data, &values); err != nil {
		return nil, err
	}
	d := &document{lines: indexLines(tomlfile.TrimByteOrderMark(data))}
	s := readScenario(d.newTable("", values))
	if err := d.getError(); err != nil {
		return nil, err
	}
	return s, nil
}

// readScenario reads all tables. Each step can depend on the fields that
// earlier steps set.
func readScenario(root *table) *Scenario {
	s := &Scenario{}
	s.readTopLevel(root)
	s.readDeployment(root)
	s.readPolicy(root.readTable("policy"))
	s.readChurn(root.readTable("churn"))
	s.checkOnlineCount(root)
	s.readGroups(root)
	s.readDrifts(root)
	s.checkGroups(root)
	s.readLinks(root)
	s.readArrival(root.readTable("arrival"))
	s.readBursts(root)
	s.readHotRanges(root)
	s.readRetries(root.readTable("retries"))
	s.readData(root.readTable("data"))
	if s.MeasurementRoundCount > 0 && s.Data.HistoryDays < profiles.MinDayCount {
		root.rejectKey("measurement_round_count", "needs data.history_days of at least %d", profiles.MinDayCount)
	}
	s.readDishonest(root)
	for _, t := range root.readTables("faults") {
		s.Faults = append(s.Faults, s.readFault(t))
	}
	s.readPass(root.readTable("pass"))
	return s
}

func (s *Scenario) readTopLevel(t *table) {
	s.Name = readValue(t, "name", stringType, "unnamed")
	s.Seed = uint64(readValue(t, "seed", seedType, 0))
	s.RoundCount = readValue(t, "round_count", newIntegerType(1, maxRoundCount), 1)
	s.MeasurementRoundCount = readValue(t, "measurement_round_count", newIntegerType(0, measurement.MaxRoundCount), 0)
	s.SlotCount = readValue(t, "slot_count", newIntegerType(1, maxSlotCount), 8)
	s.UploadWindow = readPerRound(t, "upload_window_s", timeoutType, s.RoundCount)
	s.ParameterCount = readValue(t, "parameter_count", newIntegerType(1, 10_000_000), 0)
	if s.Learner = readValue(t, "learner", newEnumType(LearnerForecaster, LearnerLinearMixture), LearnerForecaster); s.Learner == LearnerLinearMixture {
		t.requireKeys("parameter_count")
	}
	t.restrictKeys(s.Learner == LearnerForecaster || s.MeasurementRoundCount == 0, `learner = "forecaster"`, "measurement_round_count")
	s.Assignment = readValue(t, "assignment", newEnumType(AssignmentLearned, AssignmentFixed), AssignmentLearned)
	s.HasResultPolls = readValue(t, "result_polls", booleanType, false)
	s.StartsWithoutTask = readValue(t, "start_without_task", booleanType, false)
	s.CommitteeRotationRounds = readValue(t, "committee_rotation_rounds", newIntegerType(1, math.MaxInt32), 0)

	countType := newIntegerType(1, maxMeterCount)
	s.OnlineCount = readPerRound(t, "online_count", countType, s.RoundCount)
	if s.OnlineCount.IsSet() {
		s.EnrolledCount = readValue(t, "enrolled_count", countType, slices.Max(s.OnlineCount))
		return
	}
	t.requireKeys("enrolled_count")
	s.EnrolledCount = readValue(t, "enrolled_count", countType, 1)
	s.OnlineCount = PerRound[int]{s.EnrolledCount}
}

func (s *Scenario) readDeployment(t *table) {
	deploymentType := newEnumType(DeploymentSingleMachine, DeploymentCluster)
	s.Deployment = readValue(t, "deployment", deploymentType, DeploymentSingleMachine)
	s.ShardCount = readValue(t, "shard_count", newIntegerType(1, maxServerCount), 0)
	s.ReplicaCount = readValue(t, "replica_count", newIntegerType(1, maxReplicaCount), 0)
	s.MaxServerCount = readValue(t, "max_server_count", newIntegerType(1, maxServerCount), 0)
	s.CoresPerServer = readValue(t, "cores_per_server", newIntegerType(1, 1024), 0)
	t.restrictKeys(s.Deployment == DeploymentCluster, `deployment = "cluster"`, "max_server_count", "cores_per_server")
	if s.MaxServerCount > 0 && s.ReplicaCount > s.MaxServerCount {
		t.rejectKey("replica_count", "exceeds max_server_count = %d", s.MaxServerCount)
	}
}

func (s *Scenario) readPolicy(t *table) {
	defaultParticipations := min(policy.DefaultMaxParticipations, s.RoundCount) + s.CountProfileYears()
	s.Policy = Policy{
		Epsilon:           readValue(t, "epsilon", positiveType, policy.DefaultEpsilon),
		Delta:             readValue(t, "delta", newOpenNumberType(0, 1), policy.DefaultDelta),
		MaxParticipations: readValue(t, "max_participations", newIntegerType(1+s.CountProfileYears(), math.MaxInt32), defaultParticipations),
		MinUploadFraction: readValue(t, "min_upload_fraction", fractionType, policy.DefaultMinUploadFraction),
		HalvesGradients:   readValue(t, "halve_gradients", booleanType, false),
		RoundSize:         readValue(t, "round_size", newIntegerType(1, slices.Max(s.OnlineCount)), 0),
	}
	if t.hasKey("stolen_key_bound") {
		s.Policy.StolenKeyBound = new(readValue(t, "stolen_key_bound", newIntegerType(0, maxMeterCount), 0))
	}
	if s.Policy.MinUploadFraction == 0 {
		t.rejectKey("min_upload_fraction", "expected a number above 0")
	}
}

func (s *Scenario) readPass(t *table) {
	s.Pass = Pass{
		MaxRoundTime:         readPerRound(t, "max_round_s", timeoutType, s.RoundCount),
		MaxTotalTime:         readValue(t, "max_total_s", timeoutType, 0),
		MinReceiptFraction:   readPerRound(t, "min_receipt_fraction", fractionType, s.RoundCount),
		MaxReceiptP99:        readValue(t, "max_receipt_p99_s", timeoutType, 0),
		MaxBytesPerMeter:     readValue(t, "max_bytes_per_meter", newIntegerType(1, math.MaxInt32), 0),
		RequiredReleaseCount: readValue(t, "required_release_count", newIntegerType(1, maxMeterCount), 0),
		MinPurity:            readValue(t, "min_purity", fractionType, 0),
		MaxEpsilon:           readValue(t, "max_epsilon", positiveType, 0),
		Delta:                readValue(t, "delta", newOpenNumberType(0, 1), s.Policy.Delta),

		MaxChargedWithoutReceiptFraction: readPerRound(t, "max_charged_without_receipt_fraction", fractionType, s.RoundCount),
	}
	if t.hasKey("min_gap_closure") {
		s.Pass.MinGapClosure = new(readValue(t, "min_gap_closure", newNumberType(-100, 100), 0))
	}
}

func (s *Scenario) readData(t *table) {
	s.Data = Data{
		IntervalMinutes: readValue(t, "interval_minutes", newIntegerType(1, 60), 60),
		HistoryDays:     readValue(t, "history_days", newIntegerType(1, 3660), 90),
		StartDayOfYear:  readValue(t, "start_day_of_year", newIntegerType(0, 366), 1),
		DaysPerRound:    readValue(t, "days_per_round", newIntegerType(0, 366), 1),
		GapFraction:     readValue(t, "gap_fraction", fractionType, 0),
		GapMeanHours:    readValue(t, "gap_mean_hours", positiveType, 6),
		EmptyFraction:   readValue(t, "empty_fraction", fractionType, 0),
		OutlierFraction: readValue(t, "outlier_fraction", fractionType, 0),
	}
	if time.Hour%(time.Duration(s.Data.IntervalMinutes)*time.Minute) != 0 {
		t.rejectKey("interval_minutes", "expected a divisor of 60")
	}
	if s.Data.EmptyFraction+s.Data.OutlierFraction > 1+shareTolerance {
		t.rejectKey("outlier_fraction", "the sum with empty_fraction = %g exceeds 1", s.Data.EmptyFraction)
	}
}
