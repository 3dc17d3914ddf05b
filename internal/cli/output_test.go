package cli

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestStatusReturnsAWriteError(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	newClusterSession(t, "authority")
	root := NewRootCommand()
	root.SetOut(fullDiskWriter{})
	root.SetArgs(strings.Fields("status --cluster cluster --timeout 5m"))
	if err := root.ExecuteContext(t.Context()); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the error is %v, expected ENOSPC", err)
	}
}

// The limit on file sizes applies to a whole process, so the test runs in a child.
func TestFailedPlanOutputCanBeRepeated(t *testing.T) {
	const childVariable = "BLINDCOHORT_TEST_FILE_SIZE_LIMIT"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	const commandLine = "plan --fleet-size 600 --online-count 600 --slot-count 1 --output policy.toml"
	s := newOfflineSession(t)
	var original syscall.Rlimit
	s.requireNoError(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	s.requireNoError(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: original.Max}))
	s.expectRefusal(commandLine, syscall.EFBIG.Error())
	s.requireNoError(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original))
	s.expectSuccess(commandLine, "Wrote policy.toml")
}
