package operator

import (
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

// readDirectory returns the content of each file by name.
func readDirectory(t *testing.T, directory string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	releasedtest.Check(t, err)
	contents := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		releasedtest.Check(t, err)
		contents[entry.Name()] = string(content)
	}
	return contents
}

func TestExportRemovesOnlyTheSlotsOfAnEarlierExport(t *testing.T) {
	directory := t.TempDir()
	releasedtest.Check(t, os.WriteFile(filepath.Join(directory, "slot-3-tuned.onnx"), nil, 0o600))
	for _, slotCount := range []int{4, 2} {
		_, err := ExportModels(t.Context(), newBackup(t, slotCount, 1), directory)
		releasedtest.Check(t, err)
	}
	expected := []string{"slot-0.onnx", "slot-1.onnx", "slot-3-tuned.onnx"}
	if names := slices.Sorted(maps.Keys(readDirectory(t, directory))); !slices.Equal(names, expected) {
		t.Errorf("the directory has %v, expected %v", names, expected)
	}
}

// The failing export runs in a child process, because RLIMIT_FSIZE applies to a whole process.
func TestFailedExportKeepsTheEarlierExport(t *testing.T) {
	const directoryVariable = "BLINDCOHORT_TEST_EXPORT_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		var limit syscall.Rlimit
		releasedtest.Check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
		releasedtest.Check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1024, Max: limit.Max}))
		_, err := ExportModels(t.Context(), newBackup(t, 2, 2), directory)
		releasedtest.Check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
		if !errors.Is(err, syscall.EFBIG) {
			t.Errorf("error is %v, expected EFBIG", err)
		}
		return
	}
	directory := t.TempDir()
	_, err := ExportModels(t.Context(), newBackup(t, 4, 1), directory)
	releasedtest.Check(t, err)
	expected := readDirectory(t, directory)
	t.Setenv(directoryVariable, directory)
	if output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Fatalf("the child process failed with %v:\n%s", err, output)
	}
	if !maps.Equal(readDirectory(t, directory), expected) {
		t.Error("the failed export has changed the directory")
	}
}

// A directory under the name of a slot stops the replacement at that slot, as a kill would.
func TestInterruptedExportDoesNotMixTwoExports(t *testing.T) {
	directory := t.TempDir()
	_, err := ExportModels(t.Context(), newBackup(t, 3, 1), directory)
	releasedtest.Check(t, err)
	earlier, blockedPath := readDirectory(t, directory), filepath.Join(directory, "slot-1.onnx")
	releasedtest.Check(t, os.Remove(blockedPath))
	releasedtest.Check(t, os.MkdirAll(filepath.Join(blockedPath, "child"), 0o700))
	if _, err := ExportModels(t.Context(), newBackup(t, 3, 2), directory); err == nil {
		t.Fatal("the export has succeeded, expected an error")
	}
	releasedtest.Check(t, os.RemoveAll(blockedPath))
	for name, content := range readDirectory(t, directory) {
		if name == "slot-0.onnx" || content != earlier[name] {
			t.Errorf("the incomplete export has %s, expected only later slots of the earlier export", name)
		}
	}
}

func TestExportKeepsAModelOfAnotherProducer(t *testing.T) {
	directory := t.TempDir()
	_, err := ExportModels(t.Context(), newBackup(t, 2, 1), directory)
	releasedtest.Check(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "slot-7.onnx"), []byte("\x08\x07\x12\x07pytorch"), 0o600)))
	expected := readDirectory(t, directory)
	if _, err := ExportModels(t.Context(), newBackup(t, 3, 2), directory); err == nil || !maps.Equal(readDirectory(t, directory), expected) {
		t.Errorf("error is %v, expected a refusal and an unchanged directory", err)
	}
}
