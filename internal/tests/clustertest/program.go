package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// programDirectory is empty until a test has built the program.
var programDirectory string

var buildProgramOnce = sync.OnceValues(func() (path string, err error) {
	if programDirectory, err = os.MkdirTemp("", "blindcohort-program-"); err != nil {
		return "", err
	}
	if output, err := exec.Command("go", "build", "-o", programDirectory, "blindcohort/cmd/...").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return filepath.Join(programDirectory, "blindcohort"), nil
})

// BuildProgram returns the path of the blindcohort program, which all tests of a process share. The other
// programs are at that path with the suffixes -server and -meter. The package's TestMain must call [RemoveProgram].
func BuildProgram(t testing.TB) string {
	t.Helper()
	path, err := buildProgramOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// RemoveProgram deletes the output of [BuildProgram], if there is any.
func RemoveProgram() { _ = os.RemoveAll(programDirectory) }
