package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/learning/update"
	"blindcohort/internal/meter/external"
	"blindcohort/internal/meter/resident"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/protocol/wire"
	"blindcohort/learner"
)

// Options configures [Serve].
type Options struct {
	StateDirectory string
	ReadingsPath   string
	Readings       readings.Options
	// AdoptedSettingsID selects the stored hours of other settings that the owner has confirmed as right.
	AdoptedSettingsID string
	ForecastPath      string
	// LearnerCommand, if not nil, is the program and the arguments that train instead of the built-in learner.
	LearnerCommand []string
	Logger         *slog.Logger

	idleTickLimit int // replaces defaultIdleTickLimit in tests
}

// ListStateNames returns the names of the worker's files in the state directory, except the forecast.
func ListStateNames() []string {
	return []string{reportName, historyName, tailName, headerName, erasureName, modelsName, spool.DirectoryName}
}

// server is the worker's side of a [Process]. Training runs beside the refresh, so that on a slow
// processor an unfinished forecast does not cost the update.
type server struct {
	home        *home
	runner      *external.Runner                                            // nil for the built-in learner, and before the first request
	train       func(context.Context, *Publication) (learner.Update, error) // computeUpdate, except in tests
	results     chan error                                                  // of Serve
	outputMutex sync.Mutex
	output      io.Writer
}

// Serve answers the requests of a [Process] until input ends or a training hangs. Work may still be running when it
// returns, so the process must then exit.
func Serve(ctx context.Context, options *Options, input io.Reader, output io.Writer) error {
	// The worker's memory depends on the readings, so the kernel must kill it instead of the meter, whose exit a
	// server would see. Raising the score needs no privilege, and fails only on a system without the file.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	s := &server{home: newHome(options), output: output, results: make(chan error, 1)}
	s.train = s.computeUpdate
	return s.serve(ctx, options, input)
}

func (s *server) serve(ctx context.Context, options *Options, input io.Reader) error {
	go func() { s.reportResult(s.readRequests(ctx, options, input)) }()
	return <-s.results
}

// reportResult makes [Serve] return err, unless it has a result already.
func (s *server) reportResult(err error) {
	select {
	case s.results <- err:
	default:
	}
}

func (s *server) readRequests(ctx context.Context, options *Options, input io.Reader) error {
	refreshes, checks := make(chan *request, 1), make(chan *request, 1)
	defer close(refreshes)
	defer close(checks)
	go s.runChecks(ctx, checks)
	go s.runRefreshes(ctx, refreshes)

	cancelTraining := func() {}
	for requests, isLoadRequested := (frameReader{input: input}), false; ; {
		message := new(request)
		err := requests.readFrame(func(encoded []byte) error { return wire.Unmarshal(bytes.Clone(encoded), message) })
		cancelTraining() // the meter no longer waits for it
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the meter's request: %w", err)
		}
		if count := s.home.source.monitor.runningCount.Load(); count > maxBlockedReadCount {
			return fmt.Errorf("%d reads of %s have not returned", count, options.ReadingsPath)
		}
		if s.runner == nil && options.LearnerCommand != nil {
			s.runner = newRunner(options, message.learnerGroupID)
		}
		switch message.kind {
		case kindSettingsCheck:
			replaceRequest(checks, message)
		case kindTraining:
			if cancelTraining = s.startTraining(ctx, message); !isLoadRequested {
				refreshes <- message // the training waits for the readings
			}
			isLoadRequested = true
		default:
			replaceRequest(refreshes, message)
			isLoadRequested = true
		}
	}
}

// replaceRequest makes message the only request in queue, which has no other sender.
func replaceRequest(queue chan *request, message *request) {
	select {
	case <-queue:
	default:
	}
	queue <- message
}

func (s *server) runChecks(ctx context.Context, requests <-chan *request) {
	for message := range requests {
		s.sendResponse(&response{sequence: message.sequence, kind: kindSettingsCheck}, s.home.source.checkSettings(ctx))
	}
}

// runRefreshes answers each request, except one for a training, for which it only loads the readings.
func (s *server) runRefreshes(ctx context.Context, requests <-chan *request) {
	for message := range requests {
		now := time.Now().Round(0) // without the monotonic reading, so that differences include a clock step
		if message.kind == kindTraining {
			s.home.prepareTraining(ctx, now)
		} else {
			s.sendResponse(&response{sequence: message.sequence}, s.home.refresh(ctx, message, now))
		}
	}
}

func (s *server) startTraining(ctx context.Context, message *request) (cancel func()) {
	ctx, cancel = context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		if err := waitForTraining(ctx, done); err != nil {
			s.reportResult(err)
		}
	}()
	go func() {
		result := &response{sequence: message.sequence, kind: kindTraining, values: make([]float32, message.publication.Recipe.GetDimension())}
		s.sendResponse(result, catchPanic(func() error {
			defer close(done)
			trained, err := s.train(ctx, message.publication)
			result.slot = trained.SlotIndex
			copy(result.values, trained.Values)
			clear(trained.Values)
			return err
		}))
	}()
	return cancel
}

func (s *server) computeUpdate(ctx context.Context, publication *Publication) (learner.Update, error) {
	input, err := update.NewInput(publication.Recipe, &publication.Bundle)
	if err != nil {
		return learner.Update{}, err
	}
	home := s.home.waitForReadings(ctx)
	if s.runner != nil && input.Spec.Kind == learner.Training {
		return s.runner.ComputeUpdate(ctx, input, home)
	}
	return profiles.NewLearner(home, forecast.NewLearner(home)).ComputeUpdate(ctx, input)
}

// sendResponse sends result with the text of err, and erases it.
func (s *server) sendResponse(result *response, err error) {
	if err != nil {
		copy(result.failure[:], err.Error())
	}
	frame := appendFrame(make([]byte, 0, result.getFrameSize()), result)
	clear(result.values)
	resident.ReleaseMemory() // now, because the meter stops the worker when it has the response
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	_, _ = s.output.Write(frame) // fails only if the meter has exited, which ends the input too
	clear(frame)
}

func (p *Publication) decodeInput() (forecast.Input, error) {
	input, err := update.NewInput(p.Recipe, &p.Bundle)
	if err != nil {
		return forecast.Input{}, fmt.Errorf("bundle %v: %w", p.Bundle.Version, err)
	}
	return forecast.DecodeInput(input)
}

// catchPanic returns a panic of step as an error, so that the report names it and the other steps go on.
func catchPanic(step func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return step()
}
