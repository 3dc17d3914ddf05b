package daemon

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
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
	// savedNames are the [requiredFiles] that have existed. They share the file of the keys, so that losing the
	// list also loses the identity. Version 1 has none.
	savedNames []string
}

// MarkVersioned implements [store.Versioned].
func (*secret) MarkVersioned() {}

func (s *secret) Code(c *wire.Codec) {
	var isVersion1 bool
	c.Version1Or2(&isVersion1)
	s.meterID.Code(c)
	if c.Fixed(s.seed[:]); !isVersion1 {
		wire.ListFunc(c, &s.savedNames, (*wire.Codec).String)
	}
}

// Initialize creates the meter's keys in stateDirectory, unless they exist, and returns the public ones.
func Initialize(stateDirectory string, meterID identity.MeterID) (identity.PublicKeys, error) {
	storage, stored := store.Directory(stateDirectory), secret{meterID: meterID}
	exists, err := store.Load(storage, secretName, &stored) // without the lock, which a running meter holds
	if err == nil && !exists {
		err = createSecret(storage, &stored)
	}
	if err == nil && stored.meterID != meterID {
		err = fmt.Errorf("%s holds the keys of meter %d, not %d", stateDirectory, stored.meterID, meterID)
	}
	if err == nil {
		err = vfs.OS.SyncDirectory(stateDirectory) // an earlier call may have been killed before its sync
	}
	return identity.NewMeterKeys(stored.seed).GetPublicKeys(), err
}

// createSecret gives stored a new seed and saves it, unless another process has just saved one.
func createSecret(storage store.Directory, stored *secret) error {
	if err := makeStateDirectory(string(storage)); err != nil {
		return err
	}
	lock, err := vfs.OS.Lock(string(storage))
	if err != nil {
		return err
	}
	defer lock.Close()
	if exists, err := store.Load(storage, secretName, stored); err != nil || exists {
		return err
	}
	_, _ = rand.Read(stored.seed[:]) // never fails
	return store.Save(storage, secretName, stored)
}

// makeStateDirectory lets other users pass through the parents that it creates, on their way to the forecast.
func makeStateDirectory(path string) error {
	var missingParents []string
	for parent := filepath.Dir(filepath.Clean(path)); parent != filepath.Dir(parent); parent = filepath.Dir(parent) {
		if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
			missingParents = append(missingParents, parent)
		}
	}
	err := vfs.OS.MakeDirectory(path)
	for _, parent := range missingParents {
		err = cmp.Or(err, os.Chmod(parent, 0o711))
	}
	return err
}

func loadSecret(storage store.Directory) (*secret, error) {
	stored := new(secret)
	if exists, err := store.Load(storage, secretName, stored); err != nil || !exists {
		return nil, errors.Join(err, fmt.Errorf("%s has no usable keys; `blindcohort meter init` creates them. If it had keys, first remove `secret`, "+
			"`credential` and `key-holder`, keep the other files, have the authority revoke the meter, and use a new ID", storage))
	}
	return stored, nil
}

// loadIdentity returns the meter's keys and its credential. A credential in options.CredentialsPath
// replaces the stored one.
func loadIdentity(options *Options, authority identity.PublicKey) (keys *identity.MeterKeys, credential identity.Credential, err error) {
	if keys, credential, err = readIdentity(options, authority); err != nil {
		return nil, credential, err
	}
	storage := store.Directory(options.StateDirectory)
	var previous identity.Credential
	if _, err := store.Load(storage, credentialName, &previous); err == nil && previous == credential {
		return keys, credential, nil // so that the meter starts on a full disk
	}
	return keys, credential, store.Save(storage, credentialName, &credential)
}

// readIdentity is [loadIdentity], except that it saves nothing.
func readIdentity(options *Options, authority identity.PublicKey) (keys *identity.MeterKeys, credential identity.Credential, err error) {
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
	if !credential.Verify(authority) || credential.SigningKey != keys.Signer.GetPublicKey() {
		return nil, credential, fmt.Errorf("the credential of meter %d is from another authority, or for other keys; "+
			"a new authority needs its own credentials file and `blindcohort meter change-authority`", stored.meterID)
	}
	return keys, credential, nil
}

// CreateEnrollmentRequest calls [Initialize], and returns the public keys as the CSV that the authority enrolls.
func CreateEnrollmentRequest(stateDirectory string, meterID identity.MeterID, isEligible bool) (string, error) {
	keys, err := Initialize(stateDirectory, meterID)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("meter_id,signing_key,vrf_key,eligible\n%d,%v,%x,%t\n", meterID, keys.SigningKey, keys.VRFKey[:], isEligible), nil
}
