// Package releasedtest gives tests the files that released versions stored, and the values that those
// versions decoded from them. testdata/released/README.md describes the files.
package releasedtest

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Release is the commit that wrote a set of fixtures.
type Release string

// The releases, oldest first.
const (
	First  Release = "0b44d82"
	Second Release = "80f7871"
	Third  Release = "6d543f8"
	Fourth Release = "7ec67bb"
	Fifth  Release = "39375743"
)

// RunForEach runs test as one subtest per release.
func RunForEach(t *testing.T, test func(t *testing.T, release Release)) {
	t.Helper()
	RunFor(t, []Release{First, Second, Third, Fourth, Fifth}, test)
}

// RunFor runs test as one subtest for each of releases.
func RunFor(t *testing.T, releases []Release, test func(t *testing.T, release Release)) {
	t.Helper()
	for _, release := range releases {
		t.Run(string(release), func(t *testing.T) { test(t, release) })
	}
}

// Check fails the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// GetPath returns the path of a fixture, which the caller must not modify.
func (r Release) GetPath(name string) string {
	_, source, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(source), "..", "..", "..", "testdata", "released", string(r), name)
}

// ReadFile returns the content of a fixture.
func (r Release) ReadFile(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(r.GetPath(name))
	Check(t, err)
	return data
}

// CopyDirectory returns a temporary copy of a directory of fixtures.
func (r Release) CopyDirectory(t testing.TB, name string) string {
	t.Helper()
	return copyFiles(t, os.DirFS(r.GetPath(name)))
}

// ExtractArchive returns a temporary directory with the content of a ZIP archive of fixtures.
func (r Release) ExtractArchive(t testing.TB, name string) string {
	t.Helper()
	archive, err := zip.OpenReader(r.GetPath(name))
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

// ListLogs returns the paths, without their extension, of the log fixtures in directory, in log order.
func (r Release) ListLogs(t testing.TB, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(r.GetPath(directory))
	Check(t, err)
	for _, entry := range entries {
		if name, isLog := strings.CutSuffix(entry.Name(), ".log"); isLog {
			names = append(names, directory+"/"+name)
		}
	}
	return names
}

// ReadLog returns the entries of a log fixture, which is a list of byte strings.
func (r Release) ReadLog(t testing.TB, name string) (entries [][]byte) {
	t.Helper()
	Check(t, wire.Unmarshal(r.ReadFile(t, name), wire.Func(func(c *wire.Codec) { wire.ListFunc(c, &entries, (*wire.Codec).Bytes) })))
	return entries
}

// LoadTrust returns the root of the authority that signed the release's fixtures.
func (r Release) LoadTrust(t testing.TB) *identity.Trust {
	t.Helper()
	trust, err := identity.LoadTrust(r.GetPath("authority/trust.pem"))
	Check(t, err)
	return trust
}
