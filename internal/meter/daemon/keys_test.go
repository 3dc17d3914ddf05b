package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

func TestInitializeNeverReplacesKeys(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	expected, err := Initialize(directory, 7)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Initialize(directory, 8); err == nil {
		t.Error("the directory of meter 7 was initialized for meter 8")
	}
	if actual, err := Initialize(directory, 7); err != nil || actual != expected {
		t.Errorf("keys are %v with error %v, expected %v", actual, err, expected)
	}
}

func FuzzFindCredential(f *testing.F) {
	for _, meterID := range []identity.MeterID{7, 8} {
		f.Add(fmt.Appendf(nil, "meter_id,credential\r\n7,%x\r\n", wire.Marshal(&identity.Credential{MeterID: meterID})))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "credentials.csv")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if credential, err := findCredential(path, 7); err == nil && credential.MeterID != 7 {
			t.Errorf("the search for meter 7 returned the credential of meter %d", credential.MeterID)
		}
	})
}

func TestOtherUsersCanEnterCreatedParents(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "parent")
	_, initErr := Initialize(filepath.Join(parent, "state"), 7)
	if info, err := os.Stat(parent); initErr != nil || err != nil || info.Mode().Perm() != 0o711 {
		t.Errorf("the parent is %+v with errors %v and %v, expected mode 0711", info, initErr, err)
	}
}
