package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRemovalOutlastsAWriterThatHasPassedItsCheck(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "value")
	for name, check := range map[string]func() error{
		"refused":                 func() error { return errors.New("refused") },
		"removed after the check": func() error { return RemoveWithTemporaryFiles(path) },
	} {
		err := WriteFileIfAllowed(path, 0o600, check, []byte("content"))
		if entries, _ := os.ReadDir(directory); err == nil || len(entries) > 0 {
			t.Errorf("%s: the write leaves %v with error %v, expected an error and no file", name, entries, err)
		}
	}
}
