package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/privacy"
)

// Status is the output of `meter status`. A nil value is unknown, or does not exist yet.
type Status struct {
	MeterID       identity.MeterID `json:"meter_id"`
	SpentEpsilon  float64          `json:"spent_epsilon"`
	BudgetEpsilon *float64         `json:"budget_epsilon"`
	BundleVersion *string          `json:"bundle_version"`

	ReadingsEnd        *time.Time   `json:"readings_end"`
	ReadingsAgeSeconds *int64       `json:"readings_age_seconds"`
	ForecastIssuedAt   *time.Time   `json:"forecast_issued_at"`
	ForecastAgeSeconds *int64       `json:"forecast_age_seconds"`
	HistoryDayCount    *int         `json:"history_days"`
	ForecastModels     *ModelStatus `json:"forecast_models"`

	LastOutcomes   []RoundOutcome         `json:"last_outcomes"`
	LastTraining   *worker.TrainingReport `json:"last_training"`
	NeedsAttention bool                   `json:"needs_attention"`
	Problems       []worker.Problem       `json:"problems"`
	Warnings       []string               `json:"warnings"`
}

// ModelStatus describes the models of the last forecast.
type ModelStatus struct {
	State              string `json:"state"`
	CompletedStepCount int    `json:"completed_steps"`
	PlannedStepCount   int    `json:"planned_steps"`
}

// LoadStatus describes the meter in stateDirectory at the time now. It writes nothing and takes no lock:
// every file is replaced atomically.
func LoadStatus(stateDirectory string, now time.Time) (*Status, error) {
	return loadStatus(stateDirectory, now, measureFreeSpace)
}

func loadStatus(stateDirectory string, now time.Time, measureFreeSpace func(path string) (uint64, error)) (*Status, error) {
	storage := store.Directory(stateDirectory)
	state, err := openState(storage)
	if err != nil {
		return nil, err
	}
	summary, summaryErr := meter.LoadSummary(storage)
	outcomes, outcomesErr := loadOutcomes(stateDirectory)
	report, reportErr := worker.LoadReport(stateDirectory)
	freeSize, spaceErr := measureFreeSpace(stateDirectory)
	if reportErr = errors.Join(outcomesErr, reportErr); reportErr != nil {
		reportErr = fmt.Errorf("%w; such a file holds only the status, so delete it, and the meter writes it again", reportErr)
	}
	if err := errors.Join(summaryErr, reportErr, spaceErr); err != nil {
		return nil, err
	}
	s := &Status{MeterID: state.secret.meterID, LastOutcomes: append([]RoundOutcome{}, outcomes...), Problems: []worker.Problem{}, Warnings: []string{}}
	s.addSummary(summary)
	s.addProblemIf(freeSize < minFreeSize, "disk_full",
		fmt.Sprintf("the file system of the state directory has %d KiB free, and a round needs up to %d KiB", freeSize>>10, minFreeSize>>10))
	s.addProblemIf(isFileSystemReadOnly(stateDirectory), "disk_read_only",
		"the file system of the state directory is read-only, as after an I/O error; read the kernel's log, and repair or replace the disk")
	s.addHealth(loadHealth(stateDirectory))
	if s.LastTraining = loadTraining(stateDirectory, summary.Ledger.LastRound); report != nil {
		report.Training = cmp.Or(s.LastTraining, report.Training)
		s.addReport(report, now)
	} else {
		s.Problems = append(s.Problems, s.LastTraining.ListProblems()...)
		s.addProblemIf(len(outcomes) > 0, "not_running", "the readings have never been checked; read the meter's log")
	}
	s.checkForecast(stateDirectory, report)
	if count := len(outcomes); count > 0 {
		last := outcomes[count-1]
		s.addProblemIf(last.isOpenFailure() && !last.IsClockWrong, "round_failed", last.Error)
		s.addProblemIf(last.isOpenFailure() && last.IsClockWrong || last.Outcome == meter.OutcomeWrongClock, "wrong_clock",
			"the meter's clock differed from the time of the last round by over an hour; check the clock, or else tell the operator")
	}
	s.addProblemIf(isTaskExpired(summary.NewestTask, outcomes, now), "task_expired", "the task has expired by the meter's clock; check the clock, or else tell the operator")
	s.ReadingsAgeSeconds, s.ForecastAgeSeconds = computeAge(s.ReadingsEnd, now), computeAge(s.ForecastIssuedAt, now)
	s.NeedsAttention = len(s.Problems) > 0
	return s, nil
}

// isTaskExpired decides by the lease, because honest servers open no round after its end. task may be nil.
func isTaskExpired(task *policy.Task, outcomes []RoundOutcome, now time.Time) bool {
	if task != nil && !task.Policy.IsObsolete() {
		return task.Lease.IsExpired(now)
	}
	return len(outcomes) > 0 && outcomes[len(outcomes)-1].Outcome == meter.OutcomeTaskExpired
}

func (s *Status) addSummary(summary *meter.Summary) {
	if task := summary.NewestTask; task != nil {
		s.addProblemIf(task.Revocations.Contains(s.MeterID), "revoked",
			"the authority has revoked the meter, which takes part in no further round; enroll it with new keys under a new ID")
		if !task.PilotMeters.Admits(s.MeterID) {
			s.Warnings = append(s.Warnings, (&policy.OutsidePilotError{Sequence: task.Policy.Sequence, MeterID: s.MeterID}).Error())
		}
	}
	if task := summary.Task; task != nil {
		taskPolicy := &task.Policy
		s.BudgetEpsilon = &taskPolicy.Epsilon
		if summary.Ledger.BudgetEpoch >= taskPolicy.BudgetEpoch { // otherwise the next charge starts a new budget
			s.SpentEpsilon = privacy.ComputeEpsilon(summary.Ledger.SpentRho, taskPolicy.Delta)
		}
	}
	if summary.BundleVersion != 0 {
		s.BundleVersion = new(summary.BundleVersion.String())
	}
	s.addProblemIf(summary.BundleVersion == 0, "no_models", "the meter has not received any models; start it, or read the cause in its log, such as a wrong --server or a refused task")
	if receipt := summary.Ledger.Receipt; receipt != nil && len(s.LastOutcomes) == 0 {
		s.LastOutcomes = []RoundOutcome{{Round: receipt.Round.String(), Outcome: meter.OutcomeReceipted}}
	}
	if result := summary.Ledger.GetLastResult(); lacksCharge(s.LastOutcomes, result) {
		s.LastOutcomes = append(s.LastOutcomes, RoundOutcome{Round: result.Round.String(), Outcome: result.Outcome})
	}
}

func (s *Status) addHealth(h health) {
	s.addProblemIf(h.RequestError != "", "unreachable",
		fmt.Sprintf("no server has answered since %s: %s", h.FailingSince.Format(time.RFC3339), h.RequestError))
	s.addProblemIf(h.WorkerError != "", "worker_failed", "the meter can neither train nor forecast: "+h.WorkerError)
	s.addProblemIf(h.SettingsError != "", string(meter.OutcomeMisconfigured), h.SettingsError)
	s.addProblemIf(h.ModelError != "", string(meter.OutcomeMisconfigured), h.ModelError)
	s.addProblemIf(h.LearnerError != "", string(meter.OutcomeMisconfigured), h.LearnerError)
}

// forecastProblemCodes are the problems that explain a missing forecast.
var forecastProblemCodes = []string{"no_models", "not_running", "worker_failed", "readings_unreadable", "history_failed", "forecast_failed"}

// checkForecast reports a missing forecast, unless another problem names the cause. report may be nil.
func (s *Status) checkForecast(stateDirectory string, report *worker.Report) {
	var err error
	switch {
	case report == nil:
		var info os.FileInfo
		if info, err = os.Stat(filepath.Join(stateDirectory, worker.DefaultForecastName)); err == nil {
			s.ForecastIssuedAt = new(info.ModTime())
		}
	case report.HasOwnModel:
	case report.Forecast == nil:
		err = errors.New("none has been written yet")
	case report.Forecast.Path != "":
		_, err = os.Stat(report.Forecast.Path)
	}
	isExplained := slices.ContainsFunc(s.Problems, func(p worker.Problem) bool { return slices.Contains(forecastProblemCodes, p.Code) })
	s.addProblemIf(err != nil && !isExplained, "no_forecast", fmt.Sprint("there is no forecast: ", err))
}

func (s *Status) addReport(report *worker.Report, now time.Time) {
	if !report.ReadingsEnd.IsZero() {
		s.ReadingsEnd = &report.ReadingsEnd
	}
	if forecast := report.Forecast; forecast != nil {
		if s.ForecastIssuedAt = &forecast.IssuedAt; forecast.ModelState != "" {
			s.ForecastModels = &ModelStatus{forecast.ModelState, forecast.CompletedStepCount, forecast.PlannedStepCount}
		}
	}
	s.LastTraining, s.HistoryDayCount = report.Training, &report.HistoryDayCount
	s.Warnings = append(s.Warnings, report.HistoryWarnings...)
	s.Problems = append(s.Problems, report.ListProblems(now)...)
	for _, warning := range report.ReadingsWarnings {
		s.Warnings = append(s.Warnings, fmt.Sprint("readings file, ", warning))
	}
}

func (s *Status) addProblemIf(isPresent bool, code, message string) {
	if isPresent {
		s.Problems = append(s.Problems, worker.Problem{Code: code, Message: message})
	}
}

func computeAge(t *time.Time, now time.Time) (seconds *int64) {
	if t == nil {
		return nil
	}
	return new(int64(max(now.Sub(*t), 0) / time.Second))
}
