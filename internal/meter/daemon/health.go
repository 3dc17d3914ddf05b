package daemon

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

const (
	healthName = "health.json"
	// minOutageTime is how long every request must have failed before `meter status` reports it. A
	// failover and an election take less.
	minOutageTime = 10 * time.Second
)

// health holds the failures that last while no round ends, and that the worker cannot report.
type health struct {
	FailingSince  time.Time `json:"failing_since,omitzero"`
	RequestError  string    `json:"request_error,omitempty"`
	WorkerError   string    `json:"worker_error,omitempty"`
	SettingsError string    `json:"settings_error,omitempty"`
	ModelError    string    `json:"model_error,omitempty"`
	LearnerError  string    `json:"learner_error,omitempty"`
}

// loadHealth returns the zero value for a file that is missing or that a power loss has damaged.
func loadHealth(stateDirectory string) health {
	if saved, _ := store.LoadJSON[health](filepath.Join(stateDirectory, healthName)); saved != nil {
		return *saved
	}
	return health{}
}

// healthReporter logs those failures, and saves each change for `meter status`. It is safe for concurrent use.
type healthReporter struct {
	stateDirectory string
	logger         *slog.Logger
	logThrottle    rate.Sometimes

	mutex            sync.Mutex
	current, saved   health
	firstFailureTime time.Time // zero if the last request was answered
}

func newHealthReporter(stateDirectory string, logger *slog.Logger) *healthReporter {
	saved := loadHealth(stateDirectory)
	return &healthReporter{
		stateDirectory: stateDirectory, logger: logger, logThrottle: rate.Sometimes{Interval: 30 * time.Second}, current: saved, saved: saved,
	}
}

// observeRequest is a [client.Interceptor]. The meter retries a failed request without end, and would
// otherwise seem to hang.
func (r *healthReporter) observeRequest(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
	onLongHold := request.OnLongHold
	request.OnLongHold = func() { onLongHold(); r.reportAnswer() }
	response, err := send(ctx, request)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		r.reportFailure(request.Address, err.Error())
	case response.Status < http.StatusBadRequest:
		r.reportAnswer()
	default:
		if code, text := protocol.ParseRefusal(response.Status, response.Body); code >= http.StatusInternalServerError {
			r.reportFailure(request.Address, text)
		} else {
			r.reportAnswer()
		}
	}
	return response, err
}

func (r *healthReporter) reportAnswer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstFailureTime = (time.Time{}); r.current.RequestError != "" {
		r.current.FailingSince, r.current.RequestError = time.Time{}, ""
		r.saveChange()
	}
}

func (r *healthReporter) reportFailure(address, cause string) {
	r.logThrottle.Do(func() { r.logger.Warn("request failed; retrying", "address", address, "cause", cause) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstFailureTime.IsZero() {
		r.firstFailureTime = time.Now()
	} else if r.current.RequestError == "" && time.Since(r.firstFailureTime) >= minOutageTime {
		r.current.FailingSince, r.current.RequestError = r.firstFailureTime, address+": "+cause
		r.saveChange()
	}
}

// reportWorker records the result of a refresh. A crash may depend on the readings, so it is called inside
// the refresh window.
func (r *healthReporter) reportWorker(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current.WorkerError = ""; err != nil {
		r.current.WorkerError = err.Error()
		r.logger.Error("forecast is not current", "error", err)
	}
	r.saveChange()
}

// reportSettings records the result of a check of the settings.
func (r *healthReporter) reportSettings(err error) {
	r.reportMisconfiguration(&r.current.SettingsError, "it can read its file", err)
}

// reportModel records whether the meter can train the task's model.
func (r *healthReporter) reportModel(err error) {
	r.reportMisconfiguration(&r.current.ModelError, "it has a learner", err)
}

// reportLearner records whether the learner can start.
func (r *healthReporter) reportLearner(err error) {
	r.reportMisconfiguration(&r.current.LearnerError, "its learner can start", err)
}

func (r *healthReporter) reportMisconfiguration(problem *string, condition string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := *problem
	if *problem = ""; err != nil {
		if *problem = "the meter joins no round and spends no budget until " + condition + ": " + err.Error(); *problem != previous {
			r.logger.Error("meter needs attention", "code", meter.OutcomeMisconfigured, "problem", *problem)
		}
	}
	r.saveChange()
}

// saveChange does not sync the file, which could outlast a window. After an error, such as a full disk, the
// next refresh window tries again.
func (r *healthReporter) saveChange() {
	path := filepath.Join(r.stateDirectory, healthName)
	if _, err := os.Stat(path); err != nil { // the owner may delete the file
		r.saved = health{}
	}
	if r.current != r.saved && store.SaveJSONWithoutSync(path, &r.current) == nil {
		r.saved = r.current
	}
}
