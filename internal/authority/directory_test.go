package authority

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"blindcohort/internal/platform/vfs"
)

// fullDisk fails the replacement of the file with the given name.
type fullDisk struct {
	vfs.FS
	name string
}

func (d fullDisk) Rename(oldPath, newPath string) error {
	if filepath.Base(newPath) == d.name {
		return syscall.ENOSPC
	}
	return d.FS.Rename(oldPath, newPath)
}

func TestCreateCanBeRepeatedAfterWriteFailure(t *testing.T) {
	for _, name := range []string{tasksFileName, TrustFileName, keyFileName} {
		directory := t.TempDir()
		if _, err := createOnFS(fullDisk{vfs.OS, name}, directory); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("%s: error is %v, expected %v", name, err, syscall.ENOSPC)
		}
		if _, err := Create(directory); err != nil {
			t.Errorf("after a failed write of %s: %v", name, err)
		}
	}
}

// interruptedDisk leaves the files of a process that is killed before it replaces the file with the given name.
type interruptedDisk struct{ fullDisk }

func (interruptedDisk) Remove(string) error { return nil }

func TestCreateCanBeRepeatedAfterKill(t *testing.T) {
	for _, name := range []string{enrollmentsFileName, tasksFileName, keyFileName, TrustFileName} {
		directory := t.TempDir()
		if _, err := createOnFS(interruptedDisk{fullDisk{vfs.OS, name}}, directory); err == nil {
			t.Fatalf("%s: the creation was not interrupted", name)
		}
		_, createErr := Create(directory)
		opened, openErr := Open(directory)
		trustFile, readErr := os.ReadFile(filepath.Join(directory, TrustFileName))
		if err := errors.Join(createErr, openErr, readErr); err != nil || !bytes.Equal(trustFile, opened.GetTrustPEM()) {
			t.Errorf("after a kill before %s: error is %v, expected a key and its trust file", name, err)
		}
	}
}

func TestCreateRefusesAuthorityWithMissingFiles(t *testing.T) {
	for _, names := range [][]string{{keyFileName}, {tasksFileName}, {tasksFileName, TrustFileName}} {
		directory := t.TempDir()
		_, err := Create(directory)
		for _, name := range names {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Create(directory); err == nil {
			t.Errorf("Create succeeded in an authority without %v, expected a refusal", names)
		}
	}
}
