package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/vfs"
)

// Status.HasRebooted outlives the process: it is false only while a file beside the witness has the data directory's
// absolute path, which no other deployment on the machine shares. A start without a witness removes that file before
// it writes a new witness.

// loadRebootState sets Status.HasRebooted at a start from state. The first start of a new group is no reboot. If the group
// turns out not to be new, the replica has lost state, and the log writer calls recordReboot.
func (n *Node) loadRebootState(state *core.DiskState, witnessDirectory string) error {
	if witnessDirectory != "" {
		n.acknowledgementPath = filepath.Join(witnessDirectory, fmt.Sprintf("acknowledged-%s-%d", n.config.Group, n.config.ID))
	}
	switch {
	case state.IsWitnessed:
		acknowledged, _ := vfs.ReadFile(vfs.OS, n.acknowledgementPath) // an unreadable file acknowledges nothing
		directory, err := filepath.Abs(n.config.Directory)
		n.hasRebooted.Store(string(acknowledged) != directory)
		return err
	case state.Snapshot.Index == core.BootstrapIndex && len(state.Entries) == 0 && !state.HasLostState:
		return n.AcknowledgeReboot()
	default:
		return n.recordReboot()
	}
}

func (n *Node) recordReboot() error {
	if n.hasRebooted.Swap(true) || n.acknowledgementPath == "" {
		return nil
	}
	if err := vfs.OS.Remove(n.acknowledgementPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// AcknowledgeReboot clears Status.HasRebooted. The replica must have served. After an error, the next process sets it again.
func (n *Node) AcknowledgeReboot() error {
	if n.hasRebooted.Store(false); n.acknowledgementPath == "" {
		return nil
	}
	directory, err := filepath.Abs(n.config.Directory)
	if err := errors.Join(err, vfs.OS.MakeDirectory(n.config.WitnessDirectory)); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS, n.acknowledgementPath, []byte(directory))
}

// RevokeRebootAcknowledgement sets Status.HasRebooted again. After an error, the next process may find it cleared.
func (n *Node) RevokeRebootAcknowledgement() error { return n.recordReboot() }
