package meter

import (
	"errors"
	"fmt"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

const keyringName = "keyring"

// otherAuthorityRemedy applies to stored state that the trust file's authority has not signed.
const otherAuthorityRemedy = "use the trust file with which the meter ran before. For a new authority, run `blindcohort meter change-authority`"

// loadKeyring continues from the newest keyring of the trust file, the saved one and the stored task.
func (m *Meter) loadKeyring() error {
	saved := new(identity.Keyring)
	if _, err := store.Load(m.config.Store, keyringName, saved); err != nil {
		return err
	}
	keyrings := []*identity.Keyring{saved}
	if m.view.task != nil {
		keyrings = append(keyrings, &m.view.task.Keyring)
	}
	for _, keyring := range keyrings {
		if err := keyring.Verify(m.config.Trust.GetKey()); err != nil {
			return fmt.Errorf("the stored keyring: %w; %s", err, otherAuthorityRemedy)
		}
		if _, err := m.config.Trust.AdoptKeyring(keyring); err != nil && !errors.Is(err, identity.ErrKeyringOutdated) {
			return fmt.Errorf("the trust file does not match the meter's state, so install the authority's latest one: %w", err)
		}
	}
	if newest := m.config.Trust.GetKeyring(); newest.Sequence > saved.Sequence { // an older trust file may return
		return store.Save(m.config.Store, keyringName, newest)
	}
	return nil
}

// adoptKeyring saves keyring and applies it to all connections, if it succeeds the meter's. It fails only with the storage.
func (m *Meter) adoptKeyring(keyring *identity.Keyring) error {
	if isNew, _ := m.config.Trust.Clone().AdoptKeyring(keyring); !isNew {
		return nil
	}
	if err := store.Save(m.config.Store, keyringName, keyring); err != nil {
		return err
	}
	_, err := m.config.Trust.AdoptKeyring(keyring)
	return err
}

// checkKeyring returns an error if the authority has replaced the keyring of task.
func (m *Meter) checkKeyring(task *policy.Task) error {
	if err := m.config.Trust.GetKeyring().CheckSuccessor(&task.Keyring); err != nil {
		return fmt.Errorf("%w; %s", err, protocol.ReplacedTaskRemedy)
	}
	return nil
}
