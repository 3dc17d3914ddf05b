package meter

import (
	"slices"
	"testing"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

// openReleasedMeter starts a meter on a copy of the released state directory. It sends no request.
func openReleasedMeter(t *testing.T, release releasedtest.Release, storage store.Directory) *Meter {
	t.Helper()
	const seedOffset = 5 // after the format version and the meter ID
	secret, err := storage.Load("secret")
	releasedtest.Check(t, err)
	var credential identity.Credential
	_, err = store.Load(storage, "credential", &credential)
	releasedtest.Check(t, err)
	m, err := New(Config{
		Keys: identity.NewMeterKeys([32]byte(secret[seedOffset:])), Credential: credential, Trust: release.LoadTrust(t),
		Servers: []string{"server.invalid:1"}, Store: storage,
	})
	releasedtest.Check(t, err)
	return m
}

func TestReleasedStateDirectory(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		storage := store.Directory(release.CopyDirectory(t, "meter"))
		for range 2 { // the second start reads whatever the first one wrote
			m := openReleasedMeter(t, release, storage)
			task, bundle := m.GetBundle()
			var directory protocol.Directory
			_, err := store.Load(storage, directoryName, &directory)
			releasedtest.Check(t, err)
			// Only a task with a lease allows the addresses of the stored directory.
			addresses := slices.Concat(append(m.view.directory.Shards, m.view.directory.Coordinator)...)
			if slices.Sort(addresses); !slices.Equal(addresses, task.Lease.Addresses) {
				t.Errorf("the meter may dial %v, expected the lease's addresses %v", addresses, task.Lease.Addresses)
			}
			release.CheckFields(t, "meter", releasedtest.Fields{
				"ledger": m.GetLedger(), "task": task, "bundle": bundle, "directory": directory,
			})
			releasedtest.Check(t, m.saveLedger(m.GetLedger()))
		}
	})
}
