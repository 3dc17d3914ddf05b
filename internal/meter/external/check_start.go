package external

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"time"

	"blindcohort/internal/platform/subprocess"
)

// inputPollInterval is how often [CheckStart] looks whether the learner has read its input.
const inputPollInterval = 5 * time.Millisecond

// ErrInconclusive means that [CheckStart] has shown neither that the learner starts nor that it fails.
var ErrInconclusive = errors.New("the check of --learner is inconclusive")

// CheckStart returns an error if command would fail whatever the request, because the kernel refuses to execute it, or because
// it ends without having read its input or written any output. The program gets one space as its input, and is killed once it
// has read that or ctx is done. It gets no readings, so any process may call CheckStart.
func CheckStart(ctx context.Context, command []string) error {
	group, err := subprocess.NewGroup(command)
	if err == nil {
		defer group.Close()
		err = runConfined(group.GetID(), func() error { return runUntilInputIsRead(ctx, command, group) })
	}
	// A shortage may result from the worker's load, which depends on the readings.
	if errno, _ := errors.AsType[syscall.Errno](err); errno == syscall.ENOMEM || errno.Temporary() {
		return ErrInconclusive
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("cannot execute --learner %s or its interpreter: %w", pathErr.Path, pathErr.Err)
	}
	return err
}

func runUntilInputIsRead(ctx context.Context, words []string, group *subprocess.Group) error {
	input, inputWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer input.Close()
	defer inputWriter.Close() // after the kill, so that the learner never sees the end of its input
	if _, err := inputWriter.WriteString(" "); err != nil {
		return err
	}
	var log logTail
	command := exec.Command(words[0], words[1:]...)
	command.Stdin, command.Stderr, command.WaitDelay = input, &log, logDelay
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group.GetID()}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	defer group.SendSignal(syscall.SIGKILL)
	hasOutput := make(chan bool, 1)
	go func() {
		// As in a round, a descendant may respond after the program has exited.
		if size, _ := output.Read(make([]byte, 1)); size > 0 {
			hasOutput <- true
		}
		_ = command.Wait() // for the exit status
		close(hasOutput)
	}()
	ticker := time.NewTicker(inputPollInterval)
	defer ticker.Stop()
	for hasUnreadInput(input) {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ErrInconclusive
		case isWritten := <-hasOutput:
			if isWritten || !hasUnreadInput(input) {
				return nil
			}
			if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); status.Signal() == syscall.SIGKILL || status.Signal() == syscall.SIGTERM {
				return ErrInconclusive // memory is short, or the service stops
			}
			return fmt.Errorf("--learner ends before it reads its input (%v)%s", command.ProcessState, log.formatLastLine())
		}
	}
	return nil
}
