package authority

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Registry is an [Authority] with the durable record of what it has signed. Each operation records
// its change before it returns anything signed, and changes nothing if it fails. A Registry holds
// an exclusive lock on its directory, and is not safe for concurrent use.
type Registry struct {
	authority *Authority
	directory string
	lock      io.Closer
	status    directoryStatus
	// assumesNoLostRevocation is set by [Registry.AssumeNoLostRevocation].
	assumesNoLostRevocation bool
	// originalTasks is the tasks file at the time of opening. It is nil if unreadable, or once another file has changed.
	originalTasks  []byte
	originalStatus directoryStatus
}

// OpenRegistry opens and locks a directory made by [Create].
func OpenRegistry(directory string) (*Registry, error) {
	lock, err := lockDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newMissingAuthorityError(directory, err)
	} else if err != nil {
		return nil, err
	}
	authority, err := Open(directory) // under the lock, because the file has the keyring
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	status, err := readStatus(directory)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	vfs.RemoveAbandonedFiles(filepath.Join(directory, keyFileName))          // few commands write it again
	originalTasks, _ := os.ReadFile(filepath.Join(directory, tasksFileName)) // loadState reports the error
	return &Registry{authority: authority, directory: directory, lock: lock, status: status, originalTasks: originalTasks, originalStatus: status}, nil
}

// UndoTaskChanges restores the policy, the revocations, the lease and the status of the time of opening. It is safe only
// if no task that was signed since then has left the process.
func (r *Registry) UndoTaskChanges() error {
	if r.originalTasks == nil {
		return errors.New("other files of the directory depend on the change")
	}
	r.status = r.originalStatus
	return r.writeFile(tasksFileName, r.originalTasks)
}

// GetTrust returns the authority's public root.
func (r *Registry) GetTrust() *identity.Trust { return r.authority.GetTrust() }

// Close releases the directory.
func (r *Registry) Close() error { return r.lock.Close() }

// loadState reads a state file. A missing file is an error: to start again from an empty state would
// reuse sequence numbers and forget revocations.
func (r *Registry) loadState(name string, state wire.Message) error {
	data, err := os.ReadFile(filepath.Join(r.directory, name))
	if err == nil {
		err = decodeState(data, state)
	}
	if err != nil {
		return fmt.Errorf("read %s (restore %s from its latest backup): %w", name, r.directory, err)
	}
	return nil
}

func (r *Registry) saveState(name string, state wire.Message) error {
	return r.writeFile(name, encodeState(state))
}

func (r *Registry) writeFile(name string, content []byte) error {
	if name != tasksFileName {
		r.originalTasks = nil
	}
	if err := vfs.WriteFileAtomic(vfs.OS, filepath.Join(r.directory, name), content); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	_ = r.SaveFingerprint() // the change stands, and an outdated fingerprint only makes the directory count as a copy
	return nil
}
