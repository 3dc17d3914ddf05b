package authority

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func newRegistry(t testing.TB) *Registry {
	t.Helper()
	directory := t.TempDir()
	mustSucceed(Create(directory))
	registry := mustSucceed(OpenRegistry(directory))
	t.Cleanup(func() { registry.Close() })
	return registry
}

// newRequests returns eligible meters with consecutive IDs, as lines 2 and up of a file.
func newRequests(firstID identity.MeterID, count int) []Enrollment {
	requests := make([]Enrollment, count)
	for index := range requests {
		requests[index] = Enrollment{MeterID: firstID + identity.MeterID(index), Eligible: true, Line: index + 2}
	}
	return mapInParallel(requests, func(request *Enrollment) Enrollment {
		var seed [32]byte
		binary.BigEndian.PutUint32(seed[:], uint32(request.MeterID))
		request.Keys = identity.NewMeterKeys(seed).GetPublicKeys()
		return *request
	})
}

func newPolicy(epsilon, delta float64) policy.Policy {
	return mustSucceed(policy.Plan(policy.Request{
		MinRosterSize: 300, MaxRosterSize: 450, EligibleFraction: 1, Epsilon: epsilon, Delta: delta,
		Recipe: mustSucceed(models.NewRecipe(8, 10, 0)),
	}))
}

func TestCreateNeverReplacesAnAuthority(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "authority")
	created := mustSucceed(Create(directory))
	_, err := Create(directory)
	expectError(t, err, keyFileName+" already exists")
	opened := mustSucceed(Open(directory))
	trust := mustSucceed(identity.LoadTrust(filepath.Join(directory, TrustFileName)))
	if opened.GetTrust().GetKey() != created.GetTrust().GetKey() || trust.GetKey() != created.GetTrust().GetKey() || opened.GetReceiptKey() != created.GetReceiptKey() {
		t.Error("the directory does not hold the keys that Create returned")
	}
	if mode := mustSucceed(os.Stat(filepath.Join(directory, keyFileName))).Mode().Perm(); mode != 0o600 {
		t.Errorf("the key file has mode %v", mode)
	}
}

func TestRegistryIsExclusive(t *testing.T) {
	if _, err := OpenRegistry(newRegistry(t).directory); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("error is %v, expected %v", err, vfs.ErrLocked)
	}
}

func TestInMemoryAuthoritySignsValidTasksOnly(t *testing.T) {
	root, p := mustSucceed(New()), newPolicy(4, 1e-7)
	p.ReceiptKey = root.GetReceiptKey()
	task := mustSucceed(root.SignRevocations(mustSucceed(root.SignPolicy(p)), policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{5}}))
	if err := task.Verify(root.GetTrust().GetKey()); err != nil || task.Policy != p || !task.Revocations.Contains(5) {
		t.Errorf("task is %+v (error %v)", task, err)
	}
	credential := root.Enroll(5, newRequests(5, 1)[0].Keys, true)
	if !credential.Verify(root.GetTrust().GetKey()) || !p.IsEligible(&credential) {
		t.Errorf("credential %+v is invalid or not eligible", credential)
	}
	p.NoiseMultiplier = 1
	_, err := root.SignPolicy(p)
	expectError(t, err, "noise_multiplier 1 is too low")
}

func TestRefusedEnrollmentChangesNothing(t *testing.T) {
	registry, earlier := newRegistry(t), newRequests(1, 3)
	credentials := mustSucceed(registry.Enroll(earlier))
	for _, test := range []struct {
		modify   func(requests []Enrollment)
		expected string
	}{
		{func(r []Enrollment) { r[2].MeterID = 10 }, "meter_id 10 is already on line 2"},
		{func(r []Enrollment) { r[2].MeterID = 3 }, "meter_id 3 is already in an earlier enrollment"},
		{func(r []Enrollment) { r[2].Keys.SigningKey = r[1].Keys.SigningKey }, "a key of meter 11 on line 3"},
		{func(r []Enrollment) { r[2].Keys.VRFKey = earlier[0].Keys.VRFKey }, "a key of meter 1 in an earlier enrollment"},
		{func(r []Enrollment) { r[2].Keys.SigningKey = identity.PublicKey(r[2].Keys.VRFKey) }, "a key of meter 12 on line 4"},
		{func(r []Enrollment) { r[2].Keys.SigningKey = identity.PublicKey{2} }, "is not a point"},
		{func(r []Enrollment) { r[2].Keys.VRFKey = [32]byte{} }, "small order"},
	} {
		requests := newRequests(10, 4)
		test.modify(requests)
		_, err := registry.Enroll(requests)
		expectError(t, err, "line 4: ")
		expectError(t, err, test.expected)
	}
	if !slices.Equal(mustSucceed(registry.ListCredentials()), credentials) {
		t.Error("the recorded credentials changed")
	}
}

func TestMeterIsDrawnOnlyUnderSeedsChosenAfterItsEnrollment(t *testing.T) {
	registry := newRegistry(t)
	early := mustSucceed(registry.Enroll(newRequests(1, 1)))[0]
	first := mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{})).Policy
	late := mustSucceed(registry.Enroll(newRequests(2, 1)))[0]
	second := mustSucceed(registry.StartTask(first, TaskOptions{})).Policy
	if first.Seed == second.Seed {
		t.Error("two tasks have the same seed")
	}
	if !first.IsEligible(&early) || first.IsEligible(&late) || !second.IsEligible(&late) {
		t.Errorf("FirstSequence is %d and %d, expected 1 and 2", early.FirstSequence, late.FirstSequence)
	}
}

func TestBudgetChangesOnlyOnRequest(t *testing.T) {
	registry := newRegistry(t)
	for index, step := range []struct {
		epsilon, delta  float64
		change          BudgetChange
		err             error
		sequence, epoch uint32
	}{
		{4, 1e-7, BudgetKeep, nil, 1, 1},
		{4, 1e-7, BudgetKeep, nil, 2, 1},
		{5, 1e-7, BudgetKeep, ErrBudgetRaised, 2, 1},
		{4, 1e-5, BudgetKeep, ErrBudgetRaised, 2, 1},
		{2, 1e-3, BudgetKeep, ErrBudgetRaised, 2, 1}, // a smaller rho
		{3, 1e-7, BudgetKeep, nil, 3, 1},
		{4, 1e-7, BudgetKeep, ErrBudgetRaised, 3, 1},
		{5, 1e-7, BudgetRaise, nil, 4, 1},
		{6, 1e-7, BudgetReset, nil, 5, 2},
		{6, 1e-7, BudgetKeep, nil, 6, 2},
	} {
		p := newPolicy(step.epsilon, step.delta)
		p.BudgetEpoch = 99
		_, err := registry.StartTask(p, TaskOptions{Budget: step.change})
		current := mustSucceed(registry.GetCurrentTask()).Policy
		if !errors.Is(err, step.err) || current.Sequence != step.sequence || current.BudgetEpoch != step.epoch {
			t.Errorf("step %d: sequence %d, epoch %d, error %v; expected %+v", index, current.Sequence, current.BudgetEpoch, err, step)
		}
	}
}

func TestRevocationsAccumulateAcrossTasks(t *testing.T) {
	registry := newRegistry(t)
	mustSucceed(registry.Enroll(newRequests(1, 9)))
	mustSucceed(registry.Revoke([]identity.MeterID{7, 3, 7}))
	if _, err := registry.GetCurrentTask(); !errors.Is(err, ErrNoTask) {
		t.Errorf("error is %v, expected %v", err, ErrNoTask)
	}
	started := mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{}))
	_, err := registry.Revoke([]identity.MeterID{1, 10})
	expectError(t, err, "meter 10 is not enrolled")
	mustSucceed(registry.Revoke([]identity.MeterID{3}))
	mustSucceed(registry.Revoke([]identity.MeterID{5}))
	task := mustSucceed(registry.GetCurrentTask())
	if task.Policy != started.Policy || task.Revocations.Sequence != 2 || !slices.Equal(task.Revocations.MeterIDs, []identity.MeterID{3, 5, 7}) {
		t.Errorf("task is %+v", task)
	}
	if summary := mustSucceed(registry.Summarize()); summary != (Summary{EnrolledCount: 9, RevokedCount: 3, EligibleCount: 6}) {
		t.Errorf("summary is %+v", summary)
	}
}

func TestDamagedStateIsNeverTreatedAsEmpty(t *testing.T) {
	registry := newRegistry(t)
	task := mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{}))
	path := filepath.Join(registry.directory, tasksFileName)
	corrupt := mustSucceed(os.ReadFile(path))
	corrupt[len(corrupt)-5] ^= 1
	for name, damage := range map[string]func() error{
		"corrupt": func() error { return os.WriteFile(path, corrupt, 0o600) },
		"empty":   func() error { return os.WriteFile(path, nil, 0o600) },
		"missing": func() error { return os.Remove(path) },
	} {
		if err := damage(); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		_, err := registry.StartTask(task.Policy, TaskOptions{})
		expectError(t, err, "from its latest backup")
		if err := os.WriteFile(path, corrupt, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCheckCapacity(t *testing.T) {
	p := newPolicy(4, 1e-7)
	if err := CheckCapacity(&p, policy.Population{MeterCount: 450, EligibleCount: 400}); err != nil {
		t.Error(err)
	}
	expectError(t, CheckCapacity(&p, policy.Population{MeterCount: 299}), "fewer than min_roster_size 300")
	expectError(t, CheckCapacity(&p, policy.Population{MeterCount: 450, EligibleCount: 225}), "eligible fraction of 0.5")
}

func FuzzDecodeState(f *testing.F) {
	p := newPolicy(4, 1e-7)
	f.Add(wire.Marshal(&taskState{policy: &p}))
	f.Add(wire.Marshal(new(enrollmentList(newRequests(1, 2)))))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		data := encodeState(wire.Func(func(c *wire.Codec) { c.Fixed(encoding) }))
		for _, state := range []wire.Message{new(taskState), new(enrollmentList)} {
			if decodeState(data, state) == nil && !slices.Equal(encodeState(state), data) {
				t.Errorf("encoding %x of %T is not canonical", encoding, state)
			}
		}
	})
}

func TestOpeningRemovesAnAbandonedCopyOfTheKeys(t *testing.T) {
	directory := t.TempDir()
	mustSucceed(Create(directory))
	path := vfs.NewTemporaryPath(filepath.Join(directory, keyFileName))
	if err := errors.Join(os.WriteFile(path, nil, 0o600), mustSucceed(OpenRegistry(directory)).Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the error is %v, expected a missing file", err)
	}
}
