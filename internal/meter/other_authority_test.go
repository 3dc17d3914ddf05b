package meter

import (
	"errors"
	"math"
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

// Under a new authority, the meter starts only on an empty store, although its ID and keys and the budget epoch are unchanged.
func TestKnownIssueNewAuthorityResetsTheBudget(t *testing.T) {
	keys, terms := identity.NewMeterKeys([32]byte{1}), protocoltest.NewTask(1).Policy
	startMeter := func(issuer *authority.Authority, storage store.Store) error {
		_, err := New(Config{Keys: keys, Credential: issuer.Enroll(1, keys.PublicKeys(), false), Trust: issuer.Trust(), Servers: []string{"unused:1"}, Store: storage})
		return err
	}
	first, firstErr := authority.New()
	second, secondErr := authority.New()
	releasedtest.Check(t, errors.Join(firstErr, secondErr))
	task, err := first.SignPolicy(terms, "unused:1")
	releasedtest.Check(t, err)
	spent, empty := new(store.Memory), new(store.Memory)
	roundCount := spendBudget(t, spent, &terms, math.MaxInt)
	releasedtest.Check(t, errors.Join(store.Save(spent, taskName, new(encodedValue(wire.Marshal(task)))), startMeter(first, spent), startMeter(second, empty)))
	if err := startMeter(second, spent); err == nil || !strings.Contains(err.Error(), "resets the home's privacy budget") {
		t.Fatalf("the error is %v, expected the refusal of the store that has the ledger", err)
	}
	if roundCount += spendBudget(t, empty, &terms, math.MaxInt); roundCount != 2*terms.MaxParticipations {
		t.Errorf("the meter was charged for %d rounds, expected two budgets of %d", roundCount, terms.MaxParticipations)
	}
}
