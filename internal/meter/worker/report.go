package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"blindcohort/internal/meter/store"
)

const (
	reportName = "home.json"
	// maxReadingsAge allows for a utility that delivers a day's readings two days later.
	maxReadingsAge = 72 * time.Hour
	// An unchanged report is written once per heartbeatInterval. One that is older than maxReportAge
	// shows that no worker finishes its work.
	heartbeatInterval = 10 * time.Minute
	maxReportAge      = 3 * time.Hour
)

// Report is what the worker tells the home's owner. It is as private as the readings.
type Report struct {
	CheckedAt          time.Time       `json:"checked_at"`
	ReadingsEnd        time.Time       `json:"readings_end,omitzero"`
	ReadingsError      string          `json:"readings_error,omitempty"`
	ReadingsWarnings   []string        `json:"readings_warnings,omitempty"`
	ReadingsIncomplete string          `json:"readings_incomplete,omitempty"`
	HistoryDayCount    int             `json:"history_days,omitempty"`
	HistoryError       string          `json:"history_error,omitempty"`
	HistoryWarnings    []string        `json:"history_warnings,omitempty"`
	Forecast           *ForecastReport `json:"forecast,omitempty"`
	ForecastError      string          `json:"forecast_error,omitempty"`
	Training           *TrainingReport `json:"training,omitempty"`
	// HasOwnModel means that the task's model is not the built-in one, so the meter cannot forecast.
	HasOwnModel bool `json:"has_own_model,omitempty"`
}

// ForecastReport describes the last forecast that was written.
type ForecastReport struct {
	Path              string    `json:"path,omitempty"`
	IssuedAt          time.Time `json:"issued_at"`
	FirstDay          string    `json:"first_day"`
	LastDay           string    `json:"last_day"`
	BundleVersion     string    `json:"bundle_version"`
	DayWithoutWeather string    `json:"day_without_weather,omitempty"`
	DayWithoutHistory string    `json:"day_without_history,omitempty"`

	// An earlier release has not recorded these.
	HistoryDayCount    int    `json:"history_days,omitempty"`
	ModelState         string `json:"model_state,omitempty"`
	CompletedStepCount int    `json:"completed_steps,omitempty"`
	PlannedStepCount   int    `json:"planned_steps,omitempty"`
}

// TrainingReport describes the training behind the last upload. After an error, that upload held zeros.
type TrainingReport struct {
	Round string `json:"round"`
	RoundPurpose
	Error string `json:"error,omitempty"`
}

// Problem is a reason for the owner to look at the meter.
type Problem struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// LoadReport returns the report in stateDirectory, or nil if there is none.
func LoadReport(stateDirectory string) (*Report, error) {
	return store.LoadJSON[Report](filepath.Join(stateDirectory, reportName))
}

// ListProblems returns what needs attention at the time now.
func (r *Report) ListProblems(now time.Time) (problems []Problem) {
	addProblem := func(code, format string, arguments ...any) {
		problems = append(problems, Problem{code, fmt.Sprintf(format, arguments...)})
	}
	if now.Sub(r.CheckedAt) > maxReportAge {
		addProblem("not_running", "the readings were last checked at %s; start the meter, or read its log", r.CheckedAt.Format(time.RFC3339))
	}
	if r.ReadingsError != "" {
		addProblem("readings_unreadable", "%s", r.ReadingsError)
	}
	if r.ReadingsIncomplete != "" {
		addProblem("readings_incomplete", "%s", r.ReadingsIncomplete)
	}
	if r.HistoryError != "" {
		addProblem("history_failed", "%s", r.HistoryError)
	}
	if !r.ReadingsEnd.IsZero() && now.Sub(r.ReadingsEnd) > maxReadingsAge {
		addProblem("readings_stale", "the readings end at %s, %d days ago, so the forecast is of past days; check the program that writes them",
			r.ReadingsEnd.Format(time.RFC3339), now.Sub(r.ReadingsEnd)/(24*time.Hour))
	}
	if r.ForecastError != "" {
		addProblem("forecast_failed", "%s", r.ForecastError)
	}
	if r.ForecastError == "" && r.Forecast != nil && r.Forecast.DayWithoutHistory != "" {
		addProblem("forecast_failed", "the forecast lacks %s, because the weeks before that day have too few readings", r.Forecast.DayWithoutHistory)
	}
	if r.Forecast != nil && r.Forecast.DayWithoutWeather != "" {
		addProblem("weather_missing", "the published weather lacks %s, which is forecast from readings alone; tell the operator", r.Forecast.DayWithoutWeather)
	}
	return append(problems, r.Training.ListProblems()...)
}

// ListProblems returns the problem of a failed training. r may be nil.
func (r *TrainingReport) ListProblems() []Problem {
	if r == nil || r.Error == "" {
		return nil
	}
	return []Problem{{"training_failed", fmt.Sprintf("the last upload (round %s) was charged for an empty update: %s", r.Round, r.Error)}}
}

// reporter logs each problem and warning when it appears, and saves the report when it changes.
type reporter struct {
	*Options
	saved    Report
	problems []Problem
	warnings []string
}

// publishReport does nothing if check fails.
func (r *reporter) publishReport(report Report, now time.Time, check func() error) error {
	if err := check(); err != nil {
		return err
	}
	report.CheckedAt = now
	problems := report.ListProblems(now)
	for _, problem := range problems {
		if !slices.Contains(r.problems, problem) {
			r.Logger.Error("meter needs attention", "code", problem.Code, "problem", problem.Message)
		}
	}
	for _, previous := range r.problems {
		if !slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Code == previous.Code }) {
			r.Logger.Info("problem resolved", "code", previous.Code)
		}
	}
	for _, warning := range report.ReadingsWarnings {
		if !slices.Contains(r.warnings, warning) {
			r.Logger.Warn("readings file has an irregularity", "path", r.ReadingsPath, "warning", warning)
		}
	}
	for _, warning := range report.HistoryWarnings {
		if !slices.Contains(r.warnings, warning) {
			r.Logger.Warn("history is incomplete", "warning", warning)
		}
	}
	r.problems, r.warnings = problems, slices.Concat(report.ReadingsWarnings, report.HistoryWarnings)

	unchanged := r.saved
	unchanged.CheckedAt = now
	path := filepath.Join(r.StateDirectory, reportName)
	if _, err := os.Stat(path); err == nil && reflect.DeepEqual(report, unchanged) && now.Sub(r.saved.CheckedAt).Abs() < heartbeatInterval {
		return nil
	}
	if err := store.SaveJSONIfAllowed(path, &report, check); err != nil {
		return err
	}
	r.saved = report
	return nil
}
