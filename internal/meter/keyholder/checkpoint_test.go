package keyholder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/server/machine/machinetest"
)

// With the zero ID, the member would get a tally that lacks the uploads which it has acknowledged.
func TestLostCheckpointExcludesAMemberFromOneRound(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"missing": os.Remove,
		"damaged": func(path string) error { return os.Truncate(path, 40) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			h := &holder{Device: &device.Device{Store: store.Directory(directory)}, round: &protocol.Round{ID: 1}}
			state, err := LoadState(h.Store)
			machinetest.RequireNoError(errors.Join(err, state.Begin(1, keyshare.Seed{1}, time.Hour)))
			acknowledged := protocol.CheckpointID{Sequence: 7}
			machinetest.RequireNoError(store.Save(h.Store, checkpointName, &checkpointRecord{1, acknowledged}))
			machinetest.RequireNoError(state.Begin(1, keyshare.Seed{2}, time.Hour)) // as after a reboot
			if id, err := h.loadCheckpointID(); id != acknowledged {
				t.Errorf("the ID is %v with the error %v, expected the acknowledged one", id, err)
			}

			machinetest.RequireNoError(lose(filepath.Join(directory, checkpointName)))
			if id, err := h.loadCheckpointID(); err == nil {
				t.Errorf("the ID after its loss is %v, expected an error", id)
			}
			h.round.ID = 2
			machinetest.RequireNoError(state.Begin(2, keyshare.Seed{3}, time.Hour))
			if id, err := h.loadCheckpointID(); err != nil || id != (protocol.CheckpointID{}) {
				t.Errorf("the next round's ID is %v with the error %v, expected the zero ID", id, err)
			}
		})
	}
}
