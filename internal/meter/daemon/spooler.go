package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/subprocess"
)

// SpoolerCheckpointDescriptor is the file descriptor at which the spooler finds its [spool.Stream.Checkpoint].
const SpoolerCheckpointDescriptor = 3

// backlogTimeout limits the time for which a stopping meter stores the unwritten rows. systemd waits for 90 s.
const backlogTimeout = time.Minute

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

// newCommand returns a spooler that continues the checkpoint.
func (s *spooler) newCommand(input io.Reader) *exec.Cmd {
	command := exec.Command(s.SpoolerCommand[0], s.SpoolerCommand[1:]...)
	command.Stdin, command.Stderr, command.ExtraFiles = input, os.Stderr, []*os.File{s.checkpoint}
	return command
}

func (s *spooler) startProcess() error {
	command := s.newCommand(s.input)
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

// replaceCrashedProcess also continues a stopped one. It must run inside a window. Until then, the source's rows wait in the pipe.
func (s *spooler) replaceCrashedProcess() {
	select {
	case cause := <-s.crashes:
		s.Logger.Warn("the reader of standard input has crashed, and is replaced; rows that arrived during the crash may be lost", "error", cause)
		if err := s.startProcess(); err != nil {
			s.crashes <- err
		}
	default:
		if s.process != nil {
			_ = s.process.Signal(syscall.SIGCONT) // A stopped spooler would block the source. It may have ended.
		}
	}
}

func (s *spooler) stopProcess() {
	if s.process == nil {
		return
	}
	defer s.checkpoint.Close()
	if _ = s.process.Kill(); spool.HasBacklog(s.checkpoint) { // The process may have ended.
		if err := s.storeBacklog(); spool.HasBacklog(s.checkpoint) {
			s.Logger.Error("the last rows of standard input are not stored; send them again after the next start", "error", err)
		}
	}
}

// storeBacklog runs a spooler without input, because the last one may have crashed, or got the meter's signal too.
func (s *spooler) storeBacklog() error {
	command, result := s.newCommand(nil), make(chan error, 1)
	if err := subprocess.StartBound(command, func(err error) { result <- err }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-time.After(backlogTimeout):
		return errors.Join(fmt.Errorf("the disk has not taken them within %v", backlogTimeout), command.Process.Kill())
	}
}
