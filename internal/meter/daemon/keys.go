package daemon

import (
	"crypto/rand"
	"errors"
	"fmt"

	"blindcohort/internal/identity"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/vfs"
	"blindcohort/internal/wire"
)

// Names of the values that the daemon adds to the meter's store.
const (
	secretName     = "secret"
	credentialName = "credential"
)

// secret is what a meter's private keys derive from. It never leaves the state directory.
type secret struct {
	meterID identity.MeterID
	seed    [32]byte
}

func (s *secret) Code(c *wire.Codec) {
	s.meterID.Code(c)
	c.Fixed(s.seed[:])
}

// Initialize creates the meter's keys in stateDirectory, unless they exist, and returns the public ones.
func Initialize(stateDirectory string, meterID identity.MeterID) (identity.PublicKeys, error) {
	if err := vfs.OS.MakeDirectory(stateDirectory); err != nil {
		return identity.PublicKeys{}, err
	}
	lock, err := vfs.OS.Lock(stateDirectory)
	if err != nil {
		return identity.PublicKeys{}, err
	}
	defer lock.Close()
	storage, stored := store.Directory(stateDirectory), secret{meterID: meterID}
	exists, err := store.Load(storage, secretName, &stored)
	if err == nil && !exists {
		_, _ = rand.Read(stored.seed[:]) // never fails
		err = store.Save(storage, secretName, &stored)
	}
	if err == nil && stored.meterID != meterID {
		err = fmt.Errorf("%s holds the keys of meter %d, not %d", stateDirectory, stored.meterID, meterID)
	}
	return identity.NewMeterKeys(stored.seed).PublicKeys(), err
}

func loadSecret(storage store.Directory) (*secret, error) {
	stored := new(secret)
	if exists, err := store.Load(storage, secretName, stored); err != nil || !exists {
		return nil, errors.Join(err, fmt.Errorf("%s has no usable keys; `blindcohort meter init` creates them", storage))
	}
	return stored, nil
}

// loadIdentity returns the meter's keys and its credential. A credential in options.CredentialsPath
// replaces the stored one.
func loadIdentity(options *Options, authority identity.PublicKey) (keys *identity.MeterKeys, credential identity.Credential, err error) {
	storage := store.Directory(options.StateDirectory)
	stored, err := loadSecret(storage)
	if err != nil {
		return nil, credential, err
	}
	keys = identity.NewMeterKeys(stored.seed)
	if options.CredentialsPath == "" {
		if exists, err := store.Load(storage, credentialName, &credential); err != nil || !exists {
			return nil, credential, errors.Join(err, errors.New("the meter has no credential; pass the authority's file with --credentials"))
		}
	} else if credential, err = findCredential(options.CredentialsPath, stored.meterID); err != nil {
		return nil, credential, err
	}
	if !credential.Verify(authority) || credential.SigningKey != keys.Signer.PublicKey() {
		return nil, credential, fmt.Errorf("the credential of meter %d is from another authority, or for other keys", stored.meterID)
	}
	return keys, credential, store.Save(storage, credentialName, &credential)
}
