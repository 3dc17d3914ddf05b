package policy

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

var testAuthority = identity.NewSigner([32]byte{1})

// signTask signs without any check, as a careless authority would.
func signTask(p Policy, revokedIDs ...identity.MeterID) *Task {
	task := &Task{Policy: p, Revocations: Revocations{Sequence: 1, MeterIDs: revokedIDs}}
	task.Lease = Lease{ExpiryUnix: 1_800_000_000, Addresses: []string{"a.example:7400", "b.example:7400"}}
	task.Sign(testAuthority)
	return task
}

func TestTaskSignaturesCoverEveryByte(t *testing.T) {
	task := signTask(newPolicy(t, 450), 4, 7)
	for index := range wire.Marshal(task) {
		encoded := wire.Marshal(task)
		encoded[index] ^= 1
		if modified := new(Task); wire.Unmarshal(encoded, modified) == nil {
			expectError(t, modified.Verify(testAuthority.PublicKey()), "is not signed by authority")
		}
	}
}

func TestVerifyRefusesSignedButInvalidTasks(t *testing.T) {
	valid := newPolicy(t, 450)
	lowNoise, forgeableReceipts := valid, valid
	lowNoise.NoiseMultiplier = 1
	forgeableReceipts.ReceiptKey = identity.PublicKey{}
	for expected, task := range map[string]*Task{
		"noise_multiplier 1 is too low": signTask(lowNoise),
		"invalid receipt key":           signTask(forgeableReceipts),
		"meter 4 follows meter 7":       signTask(valid, 7, 4),
		"meter 7 follows meter 7":       signTask(valid, 7, 7),
		"above the limit":               signTask(valid, make([]identity.MeterID, MaxRevocationCount+1)...),
	} {
		expectError(t, task.Verify(testAuthority.PublicKey()), expected)
	}
}

func TestLoadTask(t *testing.T) {
	task, path := signTask(newPolicy(t, 450), 4, 7), filepath.Join(t.TempDir(), "task.bin")
	_, err := LoadTask(path, testAuthority.PublicKey())
	expectError(t, err, "no such file")

	if err := os.WriteFile(path, wire.Marshal(task), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadTask(path, testAuthority.PublicKey())
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Policy != task.Policy || !loaded.Revocations.Contains(7) || loaded.Revocations.Contains(5) {
		t.Errorf("loaded %+v, expected %+v", loaded, task)
	}
	if loaded.Digest() != task.Digest() || loaded.Digest() == signTask(task.Policy, 4).Digest() {
		t.Error("Digest does not identify the policy and the revocation list")
	}
	_, err = LoadTask(path, identity.NewSigner([32]byte{3}).PublicKey())
	expectError(t, err, "is not signed by authority")

	if err := os.WriteFile(path, []byte(formatPolicy(t, task.Policy)), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = LoadTask(path, testAuthority.PublicKey())
	expectError(t, err, "is not a task file")
}

func FuzzTask(f *testing.F) {
	f.Add(wire.Marshal(signTask(newPolicy(f, 450), 4, 7)))
	f.Add(wire.Marshal(signTask(newPolicy(f, 28_000))))
	f.Fuzz(func(t *testing.T, data []byte) {
		task := new(Task)
		if wire.Unmarshal(data, task) != nil {
			return
		}
		if !bytes.Equal(wire.Marshal(task), data) {
			t.Errorf("encoding %x is not canonical", data)
		}
		if p := &task.Policy; p.Validate() == nil && !(p.ParticipationCost() <= p.Budget() && p.RangeLimit() >= 1) {
			t.Errorf("unusable policy %+v is valid", p)
		}
	})
}
