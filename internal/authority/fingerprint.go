package authority

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"blindcohort/internal/platform/vfs"
)

// This file tells a copy of the directory from the original, because a copy cannot know which tasks, enrollments and revocations
// it lacks. The fingerprint file has the inode numbers, sizes and change times of the other files, which no copy of files can
// reproduce. A disk image does, so the numbers in fleet.go and keyring.go also protect against an undetected copy.

// ErrUnconfirmedCopy is wrapped by the error of an operation that is safe only if the directory lacks no change.
var ErrUnconfirmedCopy = errors.New("the authority's directory may be an older copy")

const uncountedMetersConsequence = "a task could admit meters that it has not counted"

// directoryStatus states what a directory is known to have. Its values are the first line of the fingerprint file.
type directoryStatus string

const (
	// statusCopied means that the fingerprint is missing, as after an earlier release, or is of other files.
	statusCopied directoryStatus = ""
	// statusRecovered is a copy that has the published tasks, but may lack enrollments and unpublished revocations.
	statusRecovered directoryStatus = "recovered"
	statusComplete  directoryStatus = "complete"
)

// computeFingerprint returns the content of the fingerprint file.
func computeFingerprint(directory string, status directoryStatus) ([]byte, error) {
	content := fmt.Appendln(nil, status)
	for _, name := range []string{keyFileName, enrollmentsFileName, tasksFileName} {
		var file unix.Stat_t // its device number is omitted, because that can change at a mount
		if err := unix.Stat(filepath.Join(directory, name), &file); err != nil {
			return nil, fmt.Errorf("stat %s: %w", name, err)
		}
		content = fmt.Appendln(content, name, file.Ino, file.Size, file.Ctim.Nano())
	}
	return content, nil
}

func readStatus(directory string) (directoryStatus, error) {
	stored, err := os.ReadFile(filepath.Join(directory, fingerprintFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return statusCopied, err
	}
	for _, status := range []directoryStatus{statusComplete, statusRecovered} {
		// [Registry.loadState] reports a missing state file.
		if expected, err := computeFingerprint(directory, status); err == nil && bytes.Equal(stored, expected) {
			return status, nil
		}
	}
	return statusCopied, nil
}

func writeFingerprint(directory string, status directoryStatus) error {
	if status == statusCopied {
		return nil
	}
	content, err := computeFingerprint(directory, status)
	if err == nil {
		err = vfs.WriteFileAtomic(vfs.OS, filepath.Join(directory, fingerprintFileName), content)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", fingerprintFileName, err)
	}
	return nil
}

// IsComplete reports whether the directory is the original, or a copy that its operator has confirmed.
func (r *Registry) IsComplete() bool { return r.status == statusComplete }

// AssumeComplete confirms that no other copy has a change that the directory lacks. The next change of the
// directory records that, and so does [Registry.SaveFingerprint].
func (r *Registry) AssumeComplete() { r.status = statusComplete }

// AssumeNoLostRevocation lets this registry revoke names. It leaves the directory's status unchanged, because such a revocation is
// urgent, and must neither wait for the lost enrollments nor confirm them.
func (r *Registry) AssumeNoLostRevocation() { r.assumesNoLostRevocation = true }

// SaveFingerprint records the directory's status for later registries.
func (r *Registry) SaveFingerprint() error { return writeFingerprint(r.directory, r.status) }

// recordRecovery follows a successful recovery, also one that has changed nothing.
func (r *Registry) recordRecovery() error {
	if r.status != statusCopied {
		return nil
	}
	r.status = statusRecovered
	return r.SaveFingerprint()
}

// checkComplete returns an error that names consequence unless [Registry.IsComplete].
func (r *Registry) checkComplete(consequence string) error {
	if r.IsComplete() {
		return nil
	}
	return fmt.Errorf("%w, so %s", ErrUnconfirmedCopy, consequence)
}
