// Package worker does everything that depends on a home's readings, in a child process of the meter: it
// reads them, trains, forecasts, and reports to the owner.
//
// The meter holds a [Process], and the child calls [Serve]. The child and its learner are stopped with SIGSTOP except during
// a call of one of its methods, so no parser, learner or garbage collection can run
// beyond the caller's deadline, and none of their memory or failures reaches the process that uses the
// network. Unfinished work continues in the next call. journal/meter-timing.md compares the alternatives.
package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/platform/secret"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/protocol/wire"
	"blindcohort/learner"
)

// ErrUnfinished means that the worker was stopped before it responded.
var ErrUnfinished = errors.New("the worker did not finish in time")

var errExited = errors.New("the worker has exited")

// maxUnansweredTime is the running time without a response to a refresh after which a worker counts as hung.
const maxUnansweredTime = 10 * time.Minute

// Process runs a worker on demand, and starts a new one after it has exited or hung. It is safe for concurrent use.
type Process struct {
	// HasLearner must be set before the first call if the worker has an [Options.LearnerCommand].
	HasLearner bool

	command []string

	mutex    sync.Mutex
	child    *child // nil until the next call starts one
	sequence uint64
}

// child is one worker and the meter's ends of its standard input and output.
type child struct {
	process       *os.Process
	learners      *subprocess.Group // nil without a learner
	input, output *os.File
	responses     frameReader
	unsent        []byte // the rest of a request that a deadline interrupted

	unansweredTime time.Duration
	// lateRefresh is the last response to a refresh that had timed out, if hasLateRefresh is set.
	lateRefresh    response
	hasLateRefresh bool
}

// NewProcess returns a process whose program and arguments are command. That program must call [Serve]
// with its standard input and output. It inherits standard error.
func NewProcess(command []string) *Process { return &Process{command: command} }

// Train runs the worker until it has trained on publication or ctx is done.
func (p *Process) Train(ctx context.Context, publication *Publication) (learner.Update, error) {
	result := &response{values: make([]float32, publication.Recipe.GetDimension())}
	err := secret.RunWithErasure(func() error { return p.call(ctx, &request{kind: kindTraining, publication: publication}, result) })
	return learner.Update{SlotIndex: result.slot, Values: result.values}, err
}

// Refresh runs the worker until the readings, the forecast and the report are current, or ctx is done.
// In the latter case it returns the result of an earlier refresh that has ended since the last call, if there
// is one. publication may be nil, and training the zero value.
func (p *Process) Refresh(ctx context.Context, publication *Publication, training Training) error {
	message := &request{publication: publication, trainingRound: training.Round, trainingPurpose: training.RoundPurpose}
	if training.Err != nil {
		message.trainingError = training.Err.Error()
	}
	return p.call(ctx, message, new(response))
}

// CheckSettings runs the worker until it has the result of [readings.CheckSettings], or ctx is done. If
// isAnswered is false, err is about the worker instead.
func (p *Process) CheckSettings(ctx context.Context) (isAnswered bool, err error) {
	result := new(response)
	err = p.call(ctx, &request{kind: kindSettingsCheck}, result)
	return result.kind == kindSettingsCheck, err
}

// Close kills the worker.
func (p *Process) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killChild()
}

func (p *Process) killChild() {
	if p.child != nil {
		_ = p.child.process.Kill() // fails only if it has exited; the exit also ends its learner
		_ = errors.Join(p.child.input.Close(), p.child.output.Close())
		p.child = nil
	}
}

// call repeats the request once if the worker of an earlier call exits. A stopped process receives a
// signal such as SIGTERM only when it continues, which must not cost an update.
func (p *Process) call(ctx context.Context, message *request, result *response) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hadChild := p.child != nil
	err := p.tryCall(ctx, message, result)
	if hadChild && errors.Is(err, errExited) {
		if retryErr := p.tryCall(ctx, message, result); !errors.Is(retryErr, ErrUnfinished) {
			return retryErr
		}
	}
	return err
}

func (p *Process) tryCall(ctx context.Context, message *request, result *response) (err error) {
	if ctx.Err() != nil {
		return ErrUnfinished
	}
	if p.child == nil {
		if p.child, err = startChild(p.command, p.HasLearner); err != nil {
			return fmt.Errorf("start the worker: %w", err)
		}
	}
	p.sequence++
	message.sequence = p.sequence
	switch err := p.child.exchange(ctx, message, result); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return p.explainTimeout(message)
	case err != nil:
		p.killChild()
		return fmt.Errorf("%w: %w", errExited, err)
	}
	p.child.hasLateRefresh = p.child.hasLateRefresh && message.kind != kindRefresh
	return result.getError()
}

// explainTimeout returns the result of a call whose own response has not arrived. It kills a hung worker.
func (p *Process) explainTimeout(message *request) error {
	switch {
	case p.child.unansweredTime > maxUnansweredTime:
		p.killChild()
		return fmt.Errorf("the worker has run for %v without finishing a refresh, and is replaced", maxUnansweredTime)
	case p.child.hasLateRefresh && message.kind == kindRefresh:
		p.child.hasLateRefresh = false
		return p.child.lateRefresh.getError()
	default:
		return ErrUnfinished
	}
}

func startChild(arguments []string, hasLearner bool) (started *child, err error) {
	var learners *subprocess.Group
	closeLearners := func() {}
	if hasLearner {
		if learners, err = subprocess.NewGroup(arguments); err != nil { // a worker without input exits at once
			return nil, fmt.Errorf("--learner: %w", err)
		}
		closeLearners = learners.Close
	}
	defer func() {
		if err != nil {
			closeLearners()
		}
	}()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	childInput, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childInput.Close()
	output, childOutput, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	defer childOutput.Close()
	command.Stdin, command.Stdout = childInput, childOutput
	err = subprocess.StartBound(command, func(error) { // the pipes report the exit
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // fails unless a learner was about to change its group
		closeLearners()
	})
	if err != nil {
		return nil, errors.Join(err, input.Close(), output.Close())
	}
	return &child{process: command.Process, learners: learners, input: input, output: output, responses: frameReader{input: output}}, nil
}

// exchange continues the worker, sends message and waits for its response. When it returns, which is at
// once if ctx is done, the worker is stopped again.
func (c *child) exchange(ctx context.Context, message *request, result *response) error {
	c.setDeadline(time.Time{})
	if c.learners != nil {
		message.learnerGroupID = c.learners.GetID()
		defer openLearnerWindow(ctx, c.learners)() // after the worker has stopped, so that it starts no other
	}
	start, interrupted := time.Now(), make(chan struct{})
	cancelInterrupt := context.AfterFunc(ctx, func() {
		c.setDeadline(time.Now())
		close(interrupted)
	})
	defer func() {
		_ = c.signalGroup(syscall.SIGSTOP) // fails only if it has exited
		c.unansweredTime += time.Since(start)
		if !cancelInterrupt() {
			<-interrupted
		}
	}()
	c.responses.reserveCapacity(result.getFrameSize()) // whether or not the response arrives
	if err := c.signalGroup(syscall.SIGCONT); err != nil {
		return err
	}
	if err := c.flushRequest(); err != nil {
		return err
	}
	c.unsent = appendFrame(nil, message)
	if err := c.flushRequest(); err != nil {
		return err
	}
	for result.sequence != message.sequence {
		err := c.responses.readFrame(func(encoded []byte) error {
			var header response
			_, err := wire.UnmarshalPrefix(encoded, wire.Func(header.codeHeader))
			isRefresh := header.kind == kindRefresh
			if isRefresh { // the other requests run beside the refresh, so their responses show no progress of that
				c.unansweredTime = 0
			}
			switch {
			case err == nil && header.sequence == message.sequence:
				return wire.Unmarshal(encoded, result)
			case isRefresh:
				c.hasLateRefresh = true
				return wire.Unmarshal(encoded, &c.lateRefresh)
			default: // it answers a training that timed out
				return err
			}
		})
		if err != nil {
			return err
		}
		start = time.Now()
	}
	return nil
}

// signalGroup sends signal to the worker, and to a learner that has not joined its own group yet. It fails once the worker has exited, because
// the ID of its group may then be reused.
func (c *child) signalGroup(signal syscall.Signal) error {
	err := c.process.Signal(signal)
	if err == nil {
		_ = syscall.Kill(-c.process.Pid, signal) // fails on systems where the worker leads no group
	}
	return err
}

func (c *child) setDeadline(deadline time.Time) {
	_ = errors.Join(c.input.SetDeadline(deadline), c.output.SetDeadline(deadline)) // pipes support deadlines
}

func (c *child) flushRequest() error {
	count, err := c.input.Write(c.unsent)
	if c.unsent = c.unsent[count:]; err == nil {
		c.unsent = nil
	}
	return err
}
