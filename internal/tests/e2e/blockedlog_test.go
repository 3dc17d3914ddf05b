package e2e_test

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/tests/clustertest"
)

func TestReplicaServesWhileItsLogOutputIsBlocked(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildProgram(t)
	c := newOperatorShell(t, clustertest.Options{})
	member := c.Layout.Groups[1][0]
	c.StopServer(member)

	reader, writer := openFullPipe(c)
	command := exec.CommandContext(t.Context(), executable, "server", "--config", member.ConfigPath)
	command.Stderr, command.SysProcAttr = writer, subprocess.NewAttributes()
	c.Check(subprocess.Start(command))
	c.expectSuccess("operator wait --timeout 3m")

	c.Check(command.Process.Signal(syscall.SIGTERM))
	go func() { _ = writer.Close() }()
	output, err := io.ReadAll(reader)
	c.Check(err)
	c.Check(command.Wait())
	c.expectTexts("the log", strings.ReplaceAll(string(output), "\x00", ""), []string{"server started", "accepting requests"})
}

func TestServerExitsWhileItsLogOutputIsBlocked(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildProgram(t)
	c := newOperatorShell(t, clustertest.Options{})
	member := c.Layout.Groups[1][0]
	c.StopServer(member)
	_, writer := openFullPipe(c)
	startServer := func() *exec.Cmd {
		command := exec.CommandContext(c.NewContext(), executable, "server", "--config", member.ConfigPath)
		command.Stderr, command.SysProcAttr = writer, subprocess.NewAttributes()
		c.Check(subprocess.Start(command))
		return command
	}
	running := startServer()
	c.expectSuccess("operator wait --timeout 3m")

	duplicate := startServer()
	if err := duplicate.Wait(); duplicate.ProcessState.ExitCode() != 1 {
		t.Errorf("a second server on the same directory ended with %v, expected exit code 1", err)
	}
	c.Check(running.Process.Signal(syscall.SIGTERM))
	c.Check(running.Wait())
}

// openFullPipe returns a pipe in which every write blocks until reader is read.
func openFullPipe(c operatorShell) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	c.Check(err)
	c.t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }() // fills the pipe, and fails when it is closed
	_, err = reader.Read(make([]byte, 1))
	c.Check(err)
	return reader, writer
}
