package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/vfs"
)

// NeverRebooted is the Status.AcknowledgedSequence of a replica that has kept its witness since its group was new.
const NeverRebooted = math.MaxUint32

// Status.AcknowledgedSequence outlives the process: a file beside the witness has it after the data directory's
// absolute path, which no other deployment on the machine shares. A start without a witness removes that file before
// it writes a new witness.

// loadRebootState sets Status.AcknowledgedSequence at a start from state. The first start of a new group is no reboot. If the group
// turns out not to be new, the replica has lost state, and the log writer calls recordReboot.
func (n *Node) loadRebootState(state *core.DiskState, witnessDirectory string) error {
	if witnessDirectory != "" {
		n.acknowledgementPath = filepath.Join(witnessDirectory, fmt.Sprintf("acknowledged-%s-%d", n.config.Group, n.config.ID))
	}
	switch {
	case state.IsWitnessed:
		acknowledged, _ := vfs.ReadFile(vfs.OS, n.acknowledgementPath) // an unreadable file acknowledges nothing
		directory, err := filepath.Abs(n.config.Directory)
		suffix, hasDirectory := strings.CutPrefix(string(acknowledged), directory+"\n")
		if sequence, err := strconv.ParseUint(suffix, 10, 32); hasDirectory && err == nil {
			n.acknowledgedSequence.Store(uint32(sequence))
		}
		return err
	case state.Snapshot.Index == core.BootstrapIndex && len(state.Entries) == 0 && !state.HasLostState:
		return n.AcknowledgeReboot(NeverRebooted)
	default:
		return n.recordReboot()
	}
}

func (n *Node) recordReboot() error {
	if n.acknowledgedSequence.Store(0); n.acknowledgementPath == "" {
		return nil
	}
	if err := vfs.OS.Remove(n.acknowledgementPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// AcknowledgeReboot sets Status.AcknowledgedSequence. The replica must have served. After an error, the next process may find the earlier value.
func (n *Node) AcknowledgeReboot(sequence uint32) error {
	if n.acknowledgedSequence.Store(sequence); n.acknowledgementPath == "" {
		return nil
	}
	directory, err := filepath.Abs(n.config.Directory)
	if err := errors.Join(err, vfs.OS.MakeDirectory(n.config.WitnessDirectory)); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS, n.acknowledgementPath, fmt.Appendf(nil, "%s\n%d", directory, sequence))
}
