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

	reader, writer, err := os.Pipe()
	c.Check(err)
	defer func() { _ = reader.Close() }()
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }() // fills the pipe, and fails when writer is closed
	_, err = reader.Read(make([]byte, 1))
	c.Check(err)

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
