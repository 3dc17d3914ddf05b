package meter

import (
	"bytes"
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/protocol/wire/wiretest"
	"blindcohort/internal/tests/releasedtest"
)

// spendBudget charges at most maxCount rounds of a task, with a reboot before each, and returns how many
// the ledger allowed.
func spendBudget(t *testing.T, storage store.Store, taskPolicy *policy.Policy, maxCount int) int {
	t.Helper()
	var number uint32
	for count := range maxCount {
		var err error
		if number, err = taskPolicy.ComputeNextNumber(number, taskPolicy.GetStartTime()); err != nil {
			t.Fatal(err)
		}
		var ledger Ledger
		if _, err := store.Load(storage, ledgerName, &ledger); err != nil {
			t.Fatal(err)
		}
		charged, err := ledger.charge(protocol.NewRoundID(taskPolicy.Sequence, number), taskPolicy, false)
		if err != nil {
			return count
		}
		if err := store.Save(storage, ledgerName, &charged); err != nil {
			t.Fatal(err)
		}
	}
	return maxCount
}

func TestBudgetSpansRebootsAndTasksOfOneEpoch(t *testing.T) {
	storage, taskPolicy := new(store.Memory), protocoltest.NewTask(1).Policy
	budget := taskPolicy.MaxParticipations
	for _, step := range []struct {
		name               string
		sequence, epoch    uint32
		maxCount, expected int
	}{
		{"first task", 1, 1, 3, 3},
		{"replayed rounds", 1, 1, 3, 0},
		{"new task of the same epoch", 2, 1, 100, budget - 3},
		{"another task of the spent epoch", 3, 1, 100, 0},
		{"new epoch", 4, 2, 2, 2},
		{"new task of an earlier epoch", 5, 1, 100, budget - 2},
		{"return to the later epoch", 6, 2, 100, 0},
	} {
		taskPolicy.Sequence, taskPolicy.BudgetEpoch = step.sequence, step.epoch
		if count := spendBudget(t, storage, &taskPolicy, step.maxCount); count != step.expected {
			t.Errorf("%s: the ledger allowed %d rounds, expected %d", step.name, count, step.expected)
		}
	}
	var ledger Ledger
	if _, err := store.Load(storage, ledgerName, &ledger); err != nil || math.Abs(ledger.LifetimeRho/taskPolicy.ComputeBudget()-2) > 1e-4 {
		t.Errorf("lifetime rho is %g with error %v, expected two budgets of %g", ledger.LifetimeRho, err, taskPolicy.ComputeBudget())
	}
}

func TestLessNoiseCostsMoreOfTheBudget(t *testing.T) {
	taskPolicy := protocoltest.NewTask(1).Policy
	taskPolicy.NoiseMultiplier /= 2
	if count := spendBudget(t, new(store.Memory), &taskPolicy, 100); count != taskPolicy.MaxParticipations/4 {
		t.Errorf("the ledger allowed %d rounds at half the noise, expected %d", count, taskPolicy.MaxParticipations/4)
	}
}

func TestMaxParticipationsLimitsEachTask(t *testing.T) {
	storage, taskPolicy := new(store.Memory), protocoltest.NewTask(1).Policy
	taskPolicy.MaxParticipations = 3 // the budget pays for 8
	for _, expected := range []int{3, 3, 2} {
		if count := spendBudget(t, storage, &taskPolicy, 100); count != expected {
			t.Errorf("the ledger allowed %d rounds of task %d, expected %d", count, taskPolicy.Sequence, expected)
		}
		taskPolicy.Sequence++
	}
}

func TestFailureBudgetIsChargedAndRenewed(t *testing.T) {
	taskPolicy := protocoltest.NewTask(1).Policy
	cost, err := taskPolicy.ComputeFailureCost()
	releasedtest.Check(t, err)
	storage, spent := new(store.Memory), taskPolicy.ComputeFailureBudget()-2.5*cost
	releasedtest.Check(t, store.Save(storage, ledgerName, &Ledger{BudgetEpoch: taskPolicy.BudgetEpoch, SpentDelta: spent}))
	if count := spendBudget(t, storage, &taskPolicy, 100); count != 2 {
		t.Errorf("the ledger allowed %d rounds, expected the 2 that the rest of delta covers", count)
	}
	taskPolicy.Sequence, taskPolicy.BudgetEpoch = 2, taskPolicy.BudgetEpoch+1
	if count := spendBudget(t, storage, &taskPolicy, 100); count != taskPolicy.MaxParticipations {
		t.Errorf("the ledger allowed %d rounds in a new epoch, expected %d", count, taskPolicy.MaxParticipations)
	}
}

func TestSavingALedgerErasesTheWitnessThatItLacks(t *testing.T) {
	m, witness := &Meter{config: Config{Store: new(store.Memory)}}, new(prover.Witness)
	encoded := wire.Marshal(new(encodedValue("secret")))
	releasedtest.Check(t, wire.Unmarshal(encoded, witness)) // the witness aliases encoded
	for _, ledger := range []Ledger{{Pending: &PendingUpload{Witness: witness}}, {Pending: &PendingUpload{CommitmentCount: 2, Witness: witness}}, {}} {
		releasedtest.Check(t, m.saveLedger(ledger))
		if isKept := bytes.HasSuffix(encoded, []byte("secret")); isKept != (ledger.Pending != nil) {
			t.Errorf("the witness is in memory: %v, with the pending upload %+v", isKept, ledger.Pending)
		}
	}
}

func FuzzLedger(f *testing.F) { wiretest.Fuzz(f, new(Ledger)) }
