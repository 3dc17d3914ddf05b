package checker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"blindcohort/internal/simulate/history"
)

// controlKind names a public value that a surface must hold. The surface counts as evidence only if the search
// finds one, which shows that it can read the format.
type controlKind int

const (
	controlNone controlKind = iota
	controlCiphertext
	controlCiphertextHash // servers store an upload's record, but only sums of ciphertexts
)

// surface is a set of files in which servers could keep or see a secret.
type surface struct {
	entryNames []string // of the history's directory
	isLogs     bool     // whether it consists of the logs under these entries, or of all other files
	control    controlKind
}

var (
	diskSurface    = surface{entryNames: []string{history.ClusterDirectory, history.DiskCopyDirectory}, control: controlCiphertextHash}
	logSurface     = surface{entryNames: []string{history.ClusterDirectory}, isLogs: true}
	metricSurface  = surface{entryNames: []string{history.MetricsDirectory}}
	trafficSurface = surface{entryNames: []string{history.TrafficDirectory}, control: controlCiphertext}
)

// listFiles returns the regular files under the given entries of the history, which may be absent.
func listFiles(r *run, names ...string) (paths []string, err error) {
	for _, name := range names {
		root := filepath.Join(r.directory, name)
		if _, err := os.Stat(root); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// searchSecrets reports each secret that the surface holds.
func (s surface) searchSecrets(r *run, finding *Finding) error {
	paths, err := listFiles(r, s.entryNames...)
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".log") != s.isLogs })
	var (
		buffer     = make([]byte, bufferSize)
		totalSize  int64
		hasControl bool
	)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		found := map[*needle]bool{}
		size, err := r.scanner.scan(file, buffer, found)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		totalSize += size
		var descriptions []string
		for match := range found {
			if match.control != controlNone {
				hasControl = hasControl || match.control == s.control
			} else {
				descriptions = append(descriptions, match.description)
			}
		}
		slices.Sort(descriptions)
		for _, description := range slices.Compact(descriptions) {
			finding.addViolation("%s holds %s", path, description)
		}
	}
	if r.needleCount > 0 && (hasControl || s.control == controlNone) {
		finding.EvidenceCount += totalSize
	}
	return nil
}
