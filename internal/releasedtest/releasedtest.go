// Package releasedtest gives tests the files that released versions stored, and the values that those
// versions decoded from them. testdata/released/README.md describes the files.
package releasedtest

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

// Check fails the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// GetPath returns the path of a fixture, which the caller must not modify.
func GetPath(name string) string {
	_, source, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(source), "..", "..", "testdata", "released", name)
}

// ReadFile returns the content of a fixture.
func ReadFile(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(GetPath(name))
	Check(t, err)
	return data
}

// CopyDirectory returns a temporary copy of a directory of fixtures.
func CopyDirectory(t testing.TB, name string) string {
	t.Helper()
	return copyFiles(t, os.DirFS(GetPath(name)))
}

// ExtractArchive returns a temporary directory with the content of a ZIP archive of fixtures.
func ExtractArchive(t testing.TB, name string) string {
	t.Helper()
	archive, err := zip.OpenReader(GetPath(name))
	Check(t, err)
	defer archive.Close()
	return copyFiles(t, archive)
}

func copyFiles(t testing.TB, files fs.FS) string {
	t.Helper()
	directory := t.TempDir()
	Check(t, os.CopyFS(directory, files))
	return directory
}

// ReadLog returns the entries of a log fixture, which is a list of byte strings.
func ReadLog(t testing.TB, name string) (entries [][]byte) {
	t.Helper()
	Check(t, wire.Unmarshal(ReadFile(t, name), wire.Func(func(c *wire.Codec) { wire.ListFunc(c, &entries, (*wire.Codec).Bytes) })))
	return entries
}

// LoadTrust returns the root of the authority that signed all fixtures.
func LoadTrust(t testing.TB) *identity.Trust {
	t.Helper()
	trust, err := identity.LoadTrust(GetPath("authority/trust.pem"))
	Check(t, err)
	return trust
}
