package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/subprocess"
)

// SpoolerCheckpointDescriptor is the file descriptor at which the spooler finds its [spool.Stream.Checkpoint].
const SpoolerCheckpointDescriptor = 3

// spooler runs the process of [Options.SpoolerCommand], if there is one. The time of its exit may depend on the readings, so
// it is replaced only inside a window.
type spooler struct {
	*Options
	input      *os.File
	checkpoint *os.File // which the meter never reads
	process    *os.Process
	crashes    chan error
}

// startSpooler hands input over to the spooler.
func startSpooler(ctx context.Context, options *Options, input *os.File) (*spooler, error) {
	s := &spooler{Options: options, input: input, crashes: make(chan error, 1)}
	if options.SpoolerCommand == nil {
		return s, nil
	}
	// The settings check may replace this file in the first window.
	if passed, _ := store.LoadJSON[Settings](filepath.Join(options.StateDirectory, settingsName)); passed != nil && passed.SettingsID != options.Settings.SettingsID {
		if err := spool.New(options.StateDirectory).LabelReleasedLog(ctx, passed.SettingsID); err != nil {
			return nil, fmt.Errorf("record the earlier settings of the spool: %w", err)
		}
	}
	var err error
	if s.checkpoint, err = createCheckpointFile(); err == nil {
		err = s.startProcess()
	}
	if err != nil {
		return nil, fmt.Errorf("start the reader of standard input: %w", err)
	}
	_ = ctxtime.Sleep(ctx, windowLength) // the first refresh then finds the rows that are ready; the caller checks ctx
	return s, nil
}

func (s *spooler) startProcess() error {
	command := exec.Command(s.SpoolerCommand[0], s.SpoolerCommand[1:]...)
	command.Stdin, command.Stderr, command.ExtraFiles = s.input, os.Stderr, []*os.File{s.checkpoint}
	err := subprocess.StartBound(command, func(err error) {
		// With the status 0 the input has ended, and with 1 the spooler has refused it and logged the cause.
		if exit := (*exec.ExitError)(nil); errors.As(err, &exit) && exit.ExitCode() != 1 {
			s.crashes <- err
		} else {
			_ = s.input.Close() // so that the source notices
		}
	})
	if err == nil {
		s.process = command.Process
	}
	return err
}

// replaceCrashedProcess must run inside a window. Until then, the source's rows wait in the pipe.
func (s *spooler) replaceCrashedProcess() {
	select {
	case cause := <-s.crashes:
		s.Logger.Warn("the reader of standard input has crashed, and is replaced", "error", cause)
		if err := s.startProcess(); err != nil {
			s.crashes <- err
		}
	default:
	}
}

func (s *spooler) stopProcess() {
	if s.process != nil {
		_, _ = s.process.Kill(), s.checkpoint.Close()
	}
}
