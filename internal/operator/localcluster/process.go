package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"blindcohort/internal/platform/subprocess"
)

// LogFileName is the file in a server's directory that receives its standard error.
const LogFileName = "server.log"

// Process is a running server.
type Process struct {
	*os.Process
	done  chan struct{}
	state *os.ProcessState
	err   error
}

// NewCommand returns the command that runs the server from this executable.
func (s *Server) NewCommand() (*exec.Cmd, error) {
	executable, err := os.Executable()
	return exec.CommandContext(context.Background(), executable, "server", "--config", s.ConfigPath), err
}

// Start runs command as the server's process.
func (s *Server) Start(command *exec.Cmd) (*Process, error) {
	logPath := filepath.Join(s.Directory, LogFileName)
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }() // the child has its own descriptor
	command.Stderr, command.SysProcAttr = logFile, subprocess.NewAttributes()
	// Many processes share this machine. With a thread per core each, their idle threads would spin.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.NumCPU()/5))}, command.Environ()...)
	if err := subprocess.Start(command); err != nil {
		return nil, fmt.Errorf("start server %s: %w", s.GetName(), err)
	}
	process := &Process{Process: command.Process, done: make(chan struct{})}
	go func() {
		defer close(process.done)
		if err := command.Wait(); err != nil {
			process.err = fmt.Errorf("server %s stopped (%w); see %s", s.GetName(), err, logPath)
		}
		process.state = command.ProcessState
	}()
	return process, nil
}

// Done returns a channel that is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to exit, and returns its resource usage and why it failed, if it did.
func (p *Process) Wait() (*os.ProcessState, error) {
	<-p.done
	return p.state, p.err
}

// Stop shuts the process down, and kills it if that takes more than ten seconds.
func (p *Process) Stop() error {
	if err := p.Signal(syscall.SIGTERM); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	timer := time.AfterFunc(10*time.Second, func() { _ = p.Kill() })
	defer timer.Stop()
	_, err := p.Wait()
	return err
}

// Supervise runs the server until ctx is done. It restarts a process that a signal ended, and returns
// the error of one that failed by itself, which a restart would not cure.
func (s *Server) Supervise(ctx context.Context) error {
	defer s.RemoveWitnessDirectory()
	for {
		command, err := s.NewCommand()
		if err != nil {
			return err
		}
		process, err := s.Start(command)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			_ = process.Stop() // a process that has not installed its signal handler yet reports the signal
			return nil
		case <-process.Done():
		}
		if state, err := process.Wait(); state.ExitCode() > 0 {
			return err
		}
	}
}
