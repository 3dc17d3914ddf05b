package meter

import (
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

// A firmware update can restore the trust file with which the meter was installed.
func TestKeyringOfTheTrustFileSurvivesAnOlderFile(t *testing.T) {
	directory, keys := t.TempDir(), identity.NewMeterKeys([32]byte{1})
	issuer, err := authority.Create(directory)
	releasedtest.Check(t, err)
	registry, err := authority.OpenRegistry(directory)
	releasedtest.Check(t, err)
	defer registry.Close()
	releasedtest.Check(t, registry.RotateReceiptKey())
	config := Config{Keys: keys, Credential: issuer.Enroll(1, keys.GetPublicKeys(), false), Servers: []string{"unused:1"}, Store: new(store.Memory)}
	for _, config.Trust = range []*identity.Trust{registry.GetTrust(), issuer.GetTrust()} {
		m, err := New(config)
		releasedtest.Check(t, err)
		if actual := m.config.Trust.GetKeyring().Sequence; actual != 1 {
			t.Errorf("with keyring %d in the trust file, the meter has keyring %d, expected 1", config.Trust.GetKeyring().Sequence, actual)
		}
	}
}
