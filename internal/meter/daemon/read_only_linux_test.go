package daemon

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

// mountPointVariable has the directory on which the test's child process mounts a file system, in namespaces of its own.
const mountPointVariable = "BLINDCOHORT_TEST_MOUNT_POINT"

func TestStatusReportsAReadOnlyFileSystem(t *testing.T) {
	if directory := os.Getenv(mountPointVariable); directory != "" {
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, ""); err != nil {
			t.Skipf("mount a file system: %v", err)
		}
		_, err := Initialize(directory, 7)
		releasedtest.Check(t, err)
		for _, flags := range []uintptr{0, syscall.MS_RDONLY} {
			releasedtest.Check(t, syscall.Mount("", directory, "", syscall.MS_REMOUNT|flags, ""))
			if codes := listProblemCodes(t, directory, minFreeSize); slices.Contains(codes, "disk_read_only") != (flags != 0) {
				t.Errorf("the problems are %v with the mount flags %d", codes, flags)
			}
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), mountPointVariable+"="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Skipf("create a user namespace: %v", err)
	}
	if t.Logf("%s", output); err != nil {
		t.Errorf("the child has failed with %v", err)
	}
}
