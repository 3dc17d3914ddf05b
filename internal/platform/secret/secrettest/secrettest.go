// Package secrettest searches the memory of a process for secrets.
//
// The test knows the secrets, so the code under test runs in a child: the test function runs again in
// a new process, where [GetDirectory] is not empty. The child calls [Pause] wherever the parent is to
// search it.
package secrettest

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const (
	directoryVariable = "SECRETTEST_DIRECTORY"
	pauseLine         = "secrettest: paused"
	chunkSize         = 4 << 20
	// MaxPatternSize is the length of the longest pattern that [Child.Find] always finds.
	MaxPatternSize = 256
)

// GetDirectory returns the argument of [StartChild] in the child, and "" in the parent.
func GetDirectory() string { return os.Getenv(directoryVariable) }

// Pause blocks the child until the parent has searched it.
func Pause() {
	fmt.Println(pauseLine)
	_, _ = os.Stdin.Read(make([]byte, 1)) // the end of the input also resumes the child
}

// Child is a process that runs one top-level test.
type Child struct {
	t       *testing.T
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Scanner
}

// StartChild runs t's top-level test in a new process. The child has no automatic garbage collection,
// so a buffer that it has dropped without clearing it stays in its memory. secret.RunWithErasure is in effect in
// it. It has no preemption by signals, which would copy the registers of the test's own code to memory.
func StartChild(t *testing.T, directory string, environment ...string) *Child {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("reading the memory of a process needs /proc")
	}
	name, _, _ := strings.Cut(t.Name(), "/")
	command := exec.Command(os.Args[0], "-test.run=^"+name+"$")
	command.Env = slices.Concat(os.Environ(), []string{directoryVariable + "=" + directory, "GOGC=off", "GODEBUG=asyncpreemptoff=1,gcshrinkstackoff=1", "LD_BIND_NOW=1"}, environment)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill() // fails if the child has exited
		_ = command.Wait()
	})
	return &Child{t: t, command: command, input: input, output: bufio.NewScanner(output)}
}

// Find waits for the child's next [Pause], and returns the sorted names of the patterns that occur in
// its writable memory. It then resumes the child.
func (c *Child) Find(patterns map[string][]byte) []string {
	c.t.Helper()
	for c.output.Scan() && c.output.Text() != pauseLine {
		c.t.Log(c.output.Text())
	}
	if c.output.Text() != pauseLine {
		c.t.Fatal("the child exited before its next pause")
	}
	found := map[string]bool{}
	c.visitMemory(func(chunk []byte) {
		for name, pattern := range patterns {
			if !found[name] && bytes.Contains(chunk, pattern) {
				found[name] = true
			}
		}
	})
	_, err := c.input.Write([]byte{0})
	requireNoError(c.t, err)
	return slices.Sorted(maps.Keys(found))
}

// visitMemory passes overlapping chunks of the child's writable mappings to visit, except chunks of zeros.
func (c *Child) visitMemory(visit func(chunk []byte)) {
	// A thread that is still exiting would unmap its stack between the reads of maps and mem.
	requireNoError(c.t, c.command.Process.Signal(syscall.SIGSTOP))
	defer func() { requireNoError(c.t, c.command.Process.Signal(syscall.SIGCONT)) }()
	_, err := syscall.Wait4(c.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	requireNoError(c.t, err)

	directory := fmt.Sprintf("/proc/%d/", c.command.Process.Pid)
	mappings, err := os.ReadFile(directory + "maps")
	requireNoError(c.t, err)
	memory, err := os.Open(directory + "mem")
	requireNoError(c.t, err)
	defer memory.Close()
	buffer := make([]byte, chunkSize+MaxPatternSize)
	for line := range strings.Lines(string(mappings)) {
		var start, end uint64
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		requireNoError(c.t, err)
		for ; strings.HasPrefix(permissions, "rw") && start < end; start += chunkSize {
			chunk := buffer[:min(end-start, uint64(len(buffer)))]
			_, err := memory.ReadAt(chunk, int64(start))
			requireNoError(c.t, err)
			if bytes.Count(chunk, []byte{0}) < len(chunk) {
				visit(chunk)
			}
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
