package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
)

// A keyring reaches a server in its trust file, from an operator, or in the published task. It is not part of the
// replicated state, because a revocation must not wait for a round to end, nor for a leader that it revokes.

// savedTrustName is the file in the data directory that has the newest keyring, in the format of a trust file.
const savedTrustName = "adopted-trust.pem"

// keyringState is what a server needs to adopt keyrings.
type keyringState struct {
	trust   *identity.Trust
	path    string
	adopted chan struct{} // has a value after a change

	mutex         sync.Mutex
	savedSequence uint32
}

// loadKeyringState updates trust from the saved keyring, if that is newer. It refuses a damaged file, whose
// revocations trust may lack.
func loadKeyringState(trust *identity.Trust, fileSystem vfs.FS, dataDirectory string) (*keyringState, error) {
	k := &keyringState{trust: trust, path: filepath.Join(dataDirectory, savedTrustName), adopted: make(chan struct{}, 1)}
	var saved *identity.Trust
	data, err := vfs.ReadFile(fileSystem, k.path)
	if err == nil {
		saved, err = identity.ParseTrust(data)
	}
	if err == nil && saved.GetKey() != trust.GetKey() {
		return nil, fmt.Errorf("%s is from another authority than the trust file: %s", k.path, otherDeploymentRemedy)
	}
	if err == nil && saved.GetKeyring().Sequence == 0 { // the file is written only with a keyring, so it is truncated
		err = errors.New("it has no keyring")
	} else if err == nil {
		k.savedSequence = saved.GetKeyring().Sequence
		_, err = trust.AdoptKeyring(saved.GetKeyring())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, identity.ErrKeyringOutdated) {
		return nil, fmt.Errorf("%s: %w; overwrite it with the trust file that the latest `operator task` has updated, and restart; "+
			"do not delete it, or this replica may accept revoked certificates", k.path, err)
	}
	return k, nil
}

// adoptKeyring applies a newer keyring to every peer connection, and returns once it is saved.
func (s *server) adoptKeyring(keyring *identity.Keyring) error {
	k := s.keyring
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isNew, err := k.trust.AdoptKeyring(keyring); err != nil {
		return protocol.Errorf(protocol.Conflict, "%v", err)
	} else if isNew {
		s.connections.closeAll()
		s.environment.Logger.Info("keyring adopted", "sequence", keyring.Sequence)
		defer func() { // after the write, because the server may exit
			select {
			case k.adopted <- struct{}{}:
			default:
			}
		}()
	}
	if k.savedSequence < keyring.Sequence {
		if err := vfs.WriteFileAtomic(s.environment.FS, k.path, k.trust.EncodePEM()); err != nil {
			return fmt.Errorf("save keyring %d: %w", keyring.Sequence, err)
		}
		k.savedSequence = keyring.Sequence
	}
	return nil
}

// followKeyrings saves the keyring of the trust file, and adopts that of each published task. It fails once one
// revokes the server's own certificate.
func (s *server) followKeyrings(ctx context.Context) error {
	if err := s.adoptKeyring(s.keyring.trust.GetKeyring()); err != nil && !protocol.IsFinal(err) {
		return err
	}
	for seenTask := []byte(nil); ; {
		directive, superseded := s.service.GetPublisher().GetDirective()
		if task := new(policy.Task); !bytes.Equal(directive.Task, seenTask) && wire.Unmarshal(directive.Task, task) == nil {
			if err := s.adoptKeyring(&task.Keyring); err != nil && !protocol.IsFinal(err) {
				return err
			}
			seenTask = directive.Task
		}
		select {
		case <-ctx.Done():
			return nil
		case <-superseded:
		case <-s.keyring.adopted:
			if err := s.identity.CheckRevocation(); err != nil {
				return fmt.Errorf("certificate file %s: %w", s.config.CertificateFile, err)
			}
		}
	}
}

func (s *server) serveKeyring(ctx context.Context, call *httpapi.Call) error {
	keyring := new(identity.Keyring)
	if err := call.ReadMessage(ctx, identity.MaxKeyringSize, keyring); err != nil {
		return err
	}
	if err := s.adoptKeyring(keyring); err != nil || !keyring.IsReceiptKeyRetired(s.identity.GetReceiptSigner().GetPublicKey()) {
		return err
	}
	return call.WriteBytes([]byte("the receipt key of this replica is retired: renew its certificate file, and restart it"))
}
