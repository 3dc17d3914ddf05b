package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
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

// The newest keyring is saved twice, in the format of a trust file. The copy beside the certificate file outlasts the data directory,
// which a rebuild empties.
const (
	savedTrustName  = "adopted-trust.pem"
	trustCopySuffix = ".adopted-trust"
)

const missingCopyWarning = "the keyring cannot be saved beside the certificate file: replace this replica's trust file with the operator's, and restart it"

// keyringState is what a server needs to adopt keyrings.
type keyringState struct {
	trust   *identity.Trust
	adopted chan struct{} // has a value after a change
	// trustFileSequence is that of the keyring in the trust file, which outlasts a rebuild too.
	trustFileSequence uint32

	mutex         sync.Mutex
	saved, copied savedTrust
}

// savedTrust is a file with the keyring of the given sequence, which is 0 if there is no such file.
type savedTrust struct {
	path     string
	sequence uint32
}

var errOtherAuthority = errors.New("is from another authority than the trust file")

// loadKeyringState updates trust from the saved keyrings that are newer. It refuses a damaged file, whose
// revocations trust may lack.
func loadKeyringState(trust *identity.Trust, fileSystem vfs.FS, dataDirectory, certificatePath string) (*keyringState, error) {
	k := &keyringState{
		trust: trust, adopted: make(chan struct{}, 1), trustFileSequence: trust.GetKeyring().Sequence,
		saved: savedTrust{path: filepath.Join(dataDirectory, savedTrustName)}, copied: savedTrust{path: certificatePath + trustCopySuffix},
	}
	if err := k.saved.loadInto(trust, fileSystem); err != nil {
		return nil, err
	}
	if err := k.copied.loadInto(trust, fileSystem); err != nil && !errors.Is(err, errOtherAuthority) { // a new deployment may reuse the directory
		return nil, err
	}
	return k, nil
}

func (f *savedTrust) loadInto(trust *identity.Trust, fileSystem vfs.FS) error {
	var saved *identity.Trust
	data, err := vfs.ReadFile(fileSystem, f.path)
	if err == nil {
		saved, err = identity.ParseTrust(data)
	}
	if err == nil && saved.GetKey() != trust.GetKey() {
		return fmt.Errorf("%s %w: %s", f.path, errOtherAuthority, otherDeploymentRemedy)
	}
	if err == nil && saved.GetKeyring().Sequence == 0 { // the file is written only with a keyring, so it is truncated
		err = errors.New("it has no keyring")
	} else if err == nil {
		f.sequence = saved.GetKeyring().Sequence
		_, err = trust.AdoptKeyring(saved.GetKeyring())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, identity.ErrKeyringOutdated) {
		return fmt.Errorf("%s: %w; overwrite it with the trust file that the latest `operator task` has updated, and restart; "+
			"do not delete it, or this replica may accept revoked certificates", f.path, err)
	}
	return nil
}

// updateFrom writes trust, unless the file has its keyring.
func (f *savedTrust) updateFrom(trust *identity.Trust, fileSystem vfs.FS) error {
	if sequence := trust.GetKeyring().Sequence; f.sequence < sequence {
		if err := vfs.WriteFileAtomic(fileSystem, f.path, trust.EncodePEM()); err != nil {
			return fmt.Errorf("save keyring %d: %w", sequence, err)
		}
		f.sequence = sequence
	}
	return nil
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
	// A server must run with its certificate on a read-only volume.
	if err := k.copied.updateFrom(k.trust, s.environment.FS); err != nil && k.trustFileSequence < keyring.Sequence {
		s.environment.Logger.Warn(missingCopyWarning, "error", err)
	}
	return k.saved.updateFrom(k.trust, s.environment.FS)
}

// lacksCopy reports whether a rebuild could lose the newest keyring.
func (k *keyringState) lacksCopy() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return max(k.copied.sequence, k.trustFileSequence) < k.trust.GetKeyring().Sequence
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
	if err := s.adoptKeyring(keyring); err != nil {
		return err
	}
	var warnings []string
	if keyring.IsReceiptKeyRetired(s.identity.GetReceiptSigner().GetPublicKey()) {
		warnings = append(warnings, "the receipt key of this replica is retired: renew its certificate file, and restart it")
	}
	if s.keyring.lacksCopy() {
		warnings = append(warnings, missingCopyWarning)
	}
	return call.WriteBytes([]byte(strings.Join(warnings, "; ")))
}
