package policy

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

var testAuthority = identity.NewSigner([32]byte{1})

// signTask signs without any check, as a careless authority would.
func signTask(p Policy, revokedIDs ...identity.MeterID) *Task {
	task := &Task{Policy: p, Revocations: Revocations{Sequence: 1, MeterIDs: revokedIDs}}
	task.Lease = Lease{ExpiryUnix: 1_800_000_000, Addresses: []string{"a.example:7400", "b.example:7400"}}
	task.PilotMeters = MeterRanges{{First: 1, Last: 600}, {First: 700, Last: 700}}
	task.Sign(testAuthority)
	return task
}

func TestTaskSignaturesCoverEveryByte(t *testing.T) {
	task := signTask(newPolicy(t, 450), 4, 7)
	for index := range wire.Marshal(task) {
		encoded := wire.Marshal(task)
		encoded[index] ^= 1
		if modified := new(Task); wire.Unmarshal(encoded, modified) == nil {
			expectError(t, modified.Verify(testAuthority.GetPublicKey()), "is not signed by authority")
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
		expectError(t, task.Verify(testAuthority.GetPublicKey()), expected)
	}
}

func TestTaskOfVersion2KeepsItsEncodingAndPermitsNoRound(t *testing.T) {
	current := newPolicy(t, 450)
	released := current
	released.IsVersion2, released.ShareLifetime = true, time.Minute
	encoded, currentEncoded := wire.Marshal(&released), wire.Marshal(&current)
	currentEncoded = bytes.Replace(currentEncoded, wire.Marshal(&current.Recipe), wire.Marshal(wire.Func(current.Recipe.CodeVersion1)), 1)
	if expected := append([]byte{2}, currentEncoded[1:len(currentEncoded)-44]...); !bytes.Equal(encoded, expected) {
		t.Errorf("encoding is %x, expected %x", encoded, expected)
	}
	expectedSpec := current.GetLatticeSpec(450)
	if !expectedSpec.IsCompact || expectedSpec.MinRosterSize != current.MinRosterSize {
		t.Errorf("version 3 has the spec %+v, expected a compact one", expectedSpec)
	}
	if expectedSpec.IsCompact, expectedSpec.MinRosterSize = false, 0; released.GetLatticeSpec(450) != expectedSpec {
		t.Errorf("version 2 has the spec %+v, expected %+v", released.GetLatticeSpec(450), expectedSpec)
	}
	var task Task
	if err := cmp.Or(wire.Unmarshal(wire.Marshal(signTask(released)), &task), task.Verify(testAuthority.GetPublicKey())); err != nil {
		t.Fatal(err)
	}
	if task.Policy.ShareLifetime != 2*time.Hour || task.PilotMeters != nil {
		t.Errorf("ShareLifetime is %v and PilotMeters is %v, expected 2h and none", task.Policy.ShareLifetime, task.PilotMeters)
	}
	expectError(t, task.CheckCurrent(time.Unix(0, 0)), "format version 2, which permits no further round")
}

func TestLoadTask(t *testing.T) {
	task, path := signTask(newPolicy(t, 450), 4, 7), filepath.Join(t.TempDir(), "task.bin")
	_, err := LoadTask(path, testAuthority.GetPublicKey())
	expectError(t, err, "no such file")

	if err := os.WriteFile(path, wire.Marshal(task), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadTask(path, testAuthority.GetPublicKey())
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Policy != task.Policy || !loaded.Revocations.Contains(7) || loaded.Revocations.Contains(5) {
		t.Errorf("loaded %+v, expected %+v", loaded, task)
	}
	if loaded.ComputeDigest() != task.ComputeDigest() || loaded.ComputeDigest() == signTask(task.Policy, 4).ComputeDigest() {
		t.Error("Digest does not identify the policy and the revocation list")
	}
	_, err = LoadTask(path, identity.NewSigner([32]byte{3}).GetPublicKey())
	expectError(t, err, "is not signed by authority")

	if err := os.WriteFile(path, []byte(formatPolicy(t, task.Policy)), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = LoadTask(path, testAuthority.GetPublicKey())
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
		if p := &task.Policy; p.Validate() == nil && !(p.ComputeParticipationCost() <= p.ComputeBudget() && p.GetRangeLimit() >= 1) {
			t.Errorf("unusable policy %+v is valid", p)
		}
	})
}
