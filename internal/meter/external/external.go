// Package external runs the program of `meter --learner`: one process per round, which reads a [learner.Input] and writes an
// update, both as JSON. docs/learners.md specifies them.
//
// The package handles plaintext readings and updates, so only the meter's worker may use a [Runner].
package external

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/learner"
)

const (
	maxLogSize = 4 << 10
	// logDelay is how long the log may stay open in another process after the learner has been killed.
	logDelay = 100 * time.Millisecond
)

var (
	wordPattern   = regexp.MustCompile(`(?:[^\s"']|"[^"]*"|'[^']*')+`)
	quotedPattern = regexp.MustCompile(`"([^"]*)"|'([^']*)'`)
)

// ParseCommand splits text at the spaces outside quotes, and checks that its program exists. If it does not, the
// result has the words and an [exec.Error].
func ParseCommand(text string) ([]string, error) {
	words := wordPattern.FindAllString(text, -1)
	if len(words) == 0 || strings.TrimSpace(wordPattern.ReplaceAllString(text, "")) != "" {
		return nil, errors.New("expected a program and its arguments, with every quote closed")
	}
	for index, word := range words {
		words[index] = quotedPattern.ReplaceAllString(word, "$1$2")
	}
	_, err := exec.LookPath(words[0])
	return words, err
}

// CheckStart returns an error if the kernel refuses to execute command or its script is missing, whatever the readings. The program gets
// no input, and is killed as soon as it has started, because its result and its duration may depend on files of the home. Any process
// may call it.
func CheckStart(command []string) error {
	if err := checkScript(command); err != nil {
		return err
	}
	err := runConfined(0, func() error {
		group, err := subprocess.NewGroup(command)
		if err == nil {
			group.Close()
		}
		return err
	})
	// A shortage may result from the worker's load, which depends on the readings.
	if errno, _ := errors.AsType[syscall.Errno](err); errno == syscall.ENOMEM || errno.Temporary() {
		return nil
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("cannot execute --learner %s or its interpreter: %w", pathErr.Path, pathErr.Err)
	}
	return err
}

// Runner runs one learner at a time.
type Runner struct {
	// Command is the program and its arguments.
	Command []string
	// GroupID is the ID of the [subprocess.Group] that the learner joins. It must have no other running member.
	GroupID int
	// WaitsAfterInvalidResponse lets a learner with an invalid response run until it exits or the context is done.
	WaitsAfterInvalidResponse bool
	// ReportLog receives the end of the learner's standard error, unless that is empty. The learner does not inherit the
	// meter's, because it could fill that and delay the meter.
	ReportLog func(text string)

	mutex sync.Mutex
}

// ComputeUpdate runs the learner on input and home until it has responded or ctx is done. An update that it returns is valid.
func (r *Runner) ComputeUpdate(ctx context.Context, input learner.Input, home *readings.Hourly) (learner.Update, error) {
	if r.GroupID <= 1 { // kill(2) would signal the caller's group, or every process
		return learner.Update{}, fmt.Errorf("GroupID is %d, expected the ID of the learner's process group", r.GroupID)
	}
	request, err := encodeRequest(input, home)
	if err != nil {
		return learner.Update{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var (
		log    logTail
		update learner.Update
	)
	err = runConfined(r.GroupID, func() (err error) {
		update, err = r.runProcess(ctx, input, request, &log)
		return err
	})
	if text := strings.TrimSpace(string(log)); text != "" {
		r.ReportLog(text)
	}
	return update, err
}

func (r *Runner) runProcess(ctx context.Context, input learner.Input, request []byte, log *logTail) (learner.Update, error) {
	command := exec.CommandContext(ctx, r.Command[0], r.Command[1:]...)
	command.Stdin, command.Stderr, command.WaitDelay = bytes.NewReader(request), log, logDelay
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: r.GroupID}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return learner.Update{}, fmt.Errorf("start the learner: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = output.Close() })() // a descendant may keep the pipe open
	update, err := readResponse(output, input)
	wait := sync.OnceValue(command.Wait) // only the response decides the result
	isInvalid := err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil
	if errors.Is(err, io.EOF) || isInvalid && r.WaitsAfterInvalidResponse {
		_, _ = io.Copy(io.Discard, output) // fails only with ctx
		_ = wait()                         // for the exit status
	}
	_ = syscall.Kill(-r.GroupID, syscall.SIGKILL) // cannot fail while the group's leader exists
	_ = wait()
	switch {
	case err == nil:
		return update, nil
	case isInvalid:
		return update, fmt.Errorf("the learner's response is invalid: %w", err)
	case ctx.Err() != nil:
		return update, fmt.Errorf("the learner has not responded: %w", context.Cause(ctx))
	default:
		return update, fmt.Errorf("the learner ended without a response (%v)%s", command.ProcessState, log.formatLastLine())
	}
}

// logTail keeps the last maxLogSize bytes that were written to it.
type logTail []byte

func (l *logTail) Write(data []byte) (int, error) {
	*l = append(*l, data...)
	*l = (*l)[max(len(*l)-maxLogSize, 0):]
	return len(data), nil
}

func (l *logTail) formatLastLine() string {
	text := bytes.TrimSpace(*l)
	if len(text) == 0 {
		return ""
	}
	return ": " + string(text[bytes.LastIndexByte(text, '\n')+1:])
}
