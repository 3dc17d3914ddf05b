package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	erasure "blindcohort/internal/platform/secret"
)

const (
	newIdentityRemedy = "have the authority revoke the meter, and enroll it under a new ID with `blindcohort meter init`"
	publicFileRemedy  = "copy both `task` and `bundle` from a meter of the fleet that has the current models"
)

// requiredFiles are the values whose loss would let the meter spend its budget again, accept an older version or a revoked server,
// or repeat a key holder's decision.
var requiredFiles = []struct{ name, remedy string }{
	{"task", publicFileRemedy},
	{"bundle", publicFileRemedy},
	{"keyring", "copy it from a meter of the fleet that has the current task"},
	{"ledger", newIdentityRemedy + " in an empty directory. That gives the home a new privacy budget, so do it when the authority next resets the budgets"},
	{"key-holder", "remove `secret`, `credential` and `key-holder`, keep the other files, " + newIdentityRemedy},
}

// ListStateNames returns the names of all entries that the meter and its worker keep in the state directory, except the forecast.
func ListStateNames() []string {
	names := []string{
		secretName, credentialName, receiptsName, outcomesName, healthName, trainingName, settingsName,
		"witness", "directory", "refused-task", "bundle-policy", "authority-change", "key-holder-age", "key-holder-checkpoint",
	}
	for _, file := range requiredFiles {
		names = append(names, file.name)
	}
	return append(names, worker.ListStateNames()...)
}

// inventoryStore is a state directory that lists in its secret which of the requiredFiles it has saved.
type inventoryStore struct {
	store.Directory
	mutex  sync.Mutex
	secret *secret
}

// openState returns an error if one of the requiredFiles is damaged, or has existed and is missing. It writes nothing.
func openState(directory store.Directory) (*inventoryStore, error) {
	stored, err := loadSecret(directory)
	if err != nil {
		return nil, err
	}
	s := &inventoryStore{Directory: directory, secret: stored}
	expectedNames := slices.Concat(stored.savedNames, s.inferSavedNames())
	for _, file := range requiredFiles {
		loadErr := erasure.RunWithErasure(func() error {
			value, err := directory.Load(file.name)
			clear(value)
			return err
		})
		if loadErr == nil && slices.Contains(expectedNames, file.name) && !s.hasFile(file.name) {
			loadErr = fmt.Errorf("%s is missing", filepath.Join(string(directory), file.name))
		} else if !errors.Is(loadErr, store.ErrDamaged) || s.isErasedKeyHolder(file.name, loadErr) {
			continue // the meter reports any other error when it loads the file
		}
		err = errors.Join(err, fmt.Errorf("%w. Put the file back if it was moved, but never an older copy. Otherwise %s", loadErr, file.remedy))
	}
	return s, err
}

// isErasedKeyHolder reports whether loadErr only says that the key holder's secrets were erased on a full disk.
func (s *inventoryStore) isErasedKeyHolder(name string, loadErr error) bool {
	return name == "key-holder" && errors.Is(loadErr, store.ErrTruncated) && s.hasFile("key-holder-age")
}

func (s *inventoryStore) hasFile(name string) bool {
	_, err := os.Stat(filepath.Join(string(s.Directory), name))
	return err == nil
}

// inferSavedNames returns the requiredFiles that other files prove to have existed. An earlier release kept no list.
func (s *inventoryStore) inferSavedNames() (names []string) {
	outcomes, _ := loadOutcomes(string(s.Directory)) // a damaged list proves nothing
	hasCharge := s.hasFile(receiptsName) || slices.ContainsFunc(outcomes, func(o RoundOutcome) bool {
		return o.Outcome == meter.OutcomeReceipted || o.Outcome == meter.OutcomeNotReceived || o.Outcome == meter.OutcomeUnknown
	})
	switch {
	case hasCharge:
		return []string{"task", "bundle", "ledger"}
	case s.hasFile("ledger") || s.hasFile("key-holder"):
		return []string{"task", "bundle"}
	case s.hasFile("bundle"):
		return []string{"task"}
	default:
		return nil
	}
}

// Save implements [store.Store]. It returns nil only once the secret lists the value, if that is required.
func (s *inventoryStore) Save(name string, value []byte) error {
	if err := s.Directory.Save(name, value); err != nil {
		return err
	}
	return s.updateInventory()
}

// updateInventory adds the requiredFiles that exist to the secret's list.
func (s *inventoryStore) updateInventory() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names := s.secret.savedNames
	for _, file := range requiredFiles {
		if !slices.Contains(names, file.name) && s.hasFile(file.name) {
			names = append(names, file.name)
		}
	}
	if len(names) == len(s.secret.savedNames) {
		return nil
	}
	err := store.Save(s.Directory, secretName, &secret{s.secret.meterID, s.secret.seed, names})
	if err == nil {
		s.secret.savedNames = names
	}
	return err
}
