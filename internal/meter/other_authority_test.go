package meter

import (
	"errors"
	"math"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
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
		_, err := New(Config{Keys: keys, Credential: issuer.Enroll(1, keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: []string{"unused:1"}, Store: storage})
		if err == nil || !strings.Contains(err.Error(), "is not signed by authority") || !strings.Contains(err.Error(), "meter change-authority") {
			t.Errorf("%s: the error is %v, expected the cause and the remedy", name, err)
		}
	}
}

// authorityChange has the store of a meter that holds a key, and has paid for all but two uploads in task 7 of budget epoch 3.
type authorityChange struct {
	t             *testing.T
	keys          *identity.MeterKeys
	first, second *authority.Authority
	storage       *store.Memory
}

func newAuthorityChange(t *testing.T) *authorityChange {
	first, firstErr := authority.New()
	second, secondErr := authority.New()
	releasedtest.Check(t, errors.Join(firstErr, secondErr))
	c := &authorityChange{t, identity.NewMeterKeys([32]byte{1}), first, second, new(store.Memory)}
	task := c.signTask(first, 7, 3)
	spendBudget(t, c.storage, &task.Policy, task.Policy.MaxParticipations-2)
	keyHolder, err := keyholder.LoadState(c.storage)
	releasedtest.Check(t, errors.Join(err, keyHolder.Begin(protocol.NewRoundID(7, 1), keyshare.Seed{1}, policy.DefaultShareLifetime),
		store.Save(c.storage, witnessName, new(storedWitness)), store.Save(c.storage, taskName, new(encodedValue(wire.Marshal(task)))),
		store.Save(c.storage, refusedTaskName, new(encodedValue(wire.Marshal(c.signTask(first, 8, 3)))))))
	return c
}

func (c *authorityChange) signTask(issuer *authority.Authority, sequence, budgetEpoch uint32) *policy.Task {
	taskPolicy := protocoltest.NewTask(1).Policy
	taskPolicy.Sequence, taskPolicy.BudgetEpoch = sequence, budgetEpoch
	task, err := issuer.SignPolicy(taskPolicy, "unused:1")
	releasedtest.Check(c.t, err)
	return task
}

func (c *authorityChange) changeAuthority(storage store.Store, task *policy.Task) (bool, error) {
	return ChangeAuthority(storage, c.second.GetTrust().GetKey(), new(c.second.Enroll(1, c.keys.GetPublicKeys(), false)), task)
}

func (c *authorityChange) startMeter(issuer *authority.Authority) (*Meter, error) {
	return New(Config{Keys: c.keys, Credential: issuer.Enroll(1, c.keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: []string{"unused:1"}, Store: c.storage})
}

// expectChange requires that the meter follows only the second authority, has no round secret, and can pay for two uploads of task.
func (c *authorityChange) expectChange(task *policy.Task) {
	c.t.Helper()
	m, err := c.startMeter(c.second)
	releasedtest.Check(c.t, err)
	if _, err := c.storage.Load(witnessName); !errors.Is(err, store.ErrTruncated) || m.keyHolder.IsActive(protocol.NewRoundID(7, 1)) {
		c.t.Error("the meter has a secret of the first authority's round")
	}
	if _, err := c.startMeter(c.first); err == nil {
		c.t.Error("the meter starts under the first authority")
	}
	if count := spendBudget(c.t, c.storage, &task.Policy, math.MaxInt); count != 2 {
		c.t.Errorf("the meter was charged for %d rounds in budget epoch %d, expected the remaining 2", count, task.Policy.BudgetEpoch)
	}
}

func TestNewAuthorityKeepsTheSpentBudget(t *testing.T) {
	t.Parallel()
	for _, budgetEpoch := range []uint32{1, 3, 4} {
		c := newAuthorityChange(t)
		task := c.signTask(c.second, 8, budgetEpoch)
		_, err := c.changeAuthority(c.storage, task)
		releasedtest.Check(t, err)
		c.expectChange(task)

		reset := c.signTask(c.second, 9, budgetEpoch+1)
		if count := spendBudget(t, c.storage, &reset.Policy, math.MaxInt); count != reset.Policy.MaxParticipations {
			t.Errorf("the new authority's reset paid for %d rounds, expected %d", count, reset.Policy.MaxParticipations)
		}
		if isChanged, err := c.changeAuthority(c.storage, c.signTask(c.second, 10, budgetEpoch)); isChanged || err != nil {
			t.Errorf("isChanged is %t with the error %v for the same authority, expected no change", isChanged, err)
		}
	}
}

func TestNewAuthorityMustNumberItsTaskHigher(t *testing.T) {
	t.Parallel()
	c := newAuthorityChange(t)
	if _, err := c.changeAuthority(c.storage, c.signTask(c.second, 7, 1)); err == nil || !strings.Contains(err.Error(), "--after-task 7") {
		t.Errorf("the error is %v, expected the remedy --after-task 7", err)
	}
	_, err := c.startMeter(c.first)
	releasedtest.Check(t, err)
}

// interruptedStore fails every write after the first writeCount.
type interruptedStore struct {
	store.Store
	writeCount int
}

func (s *interruptedStore) Save(name string, value []byte) error {
	if s.writeCount--; s.writeCount < 0 {
		return errors.New("power loss")
	}
	return s.Store.Save(name, value)
}

func (s *interruptedStore) Truncate(name string) error {
	if s.writeCount--; s.writeCount < 0 {
		return errors.New("power loss")
	}
	return s.Store.Truncate(name)
}

func TestInterruptedAuthorityChangeIsAtomic(t *testing.T) {
	t.Parallel()
	for writeCount := 0; ; writeCount++ {
		c := newAuthorityChange(t)
		task := c.signTask(c.second, 8, 4)
		_, changeErr := c.changeAuthority(&interruptedStore{c.storage, writeCount}, task)
		if m, err := c.startMeter(c.first); err != nil {
			c.expectChange(task)
		} else if changeErr == nil || m.ledger.BudgetEpoch != 3 {
			t.Errorf("after %d writes and the error %v, the meter follows the first authority in epoch %d", writeCount, changeErr, m.ledger.BudgetEpoch)
		}
		if changeErr == nil {
			return
		}
	}
}
