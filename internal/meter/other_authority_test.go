package meter

import (
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/identity"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/releasedtest"
	"blindcohort/internal/wire"
)

func TestStateOfAnotherAuthorityIsRefusedWithARemedy(t *testing.T) {
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	keys := identity.NewMeterKeys([32]byte{1})
	for name, value := range map[string]wire.Message{
		taskName:    new(encodedValue(wire.Marshal(protocoltest.NewTask(1)))),
		keyringName: &identity.Keyring{Sequence: 1},
	} {
		storage := new(store.Memory)
		releasedtest.Check(t, store.Save(storage, name, value))
		_, err := New(Config{Keys: keys, Credential: issuer.Enroll(1, keys.PublicKeys(), false), Trust: issuer.Trust(), Servers: []string{"unused:1"}, Store: storage})
		if err == nil || !strings.Contains(err.Error(), "is not signed by authority") || !strings.Contains(err.Error(), "resets the home's privacy budget") {
			t.Errorf("%s: the error is %v, expected the cause and the remedy's cost", name, err)
		}
	}
}
