package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/tests/releasedtest"
)

// No task has the keyring yet, as during a round.
func TestAdoptedKeyringSurvivesRestartWithOlderTrustFile(t *testing.T) {
	authorityDirectory, dataDirectory := t.TempDir(), t.TempDir()
	first, err := authority.Create(authorityDirectory)
	releasedtest.Check(t, err)
	registry, err := authority.OpenRegistry(authorityDirectory)
	releasedtest.Check(t, err)
	defer registry.Close()
	releasedtest.Check(t, registry.RevokeCertificates(nil, []string{"operator"}))
	for expected := range uint32(2) {
		s := &server{environment: NewEnvironment(slog.New(slog.DiscardHandler))}
		s.keyring, err = loadKeyringState(first.GetTrust().Clone(), s.environment.FS, dataDirectory)
		releasedtest.Check(t, err)
		if actual := s.keyring.trust.GetKeyring().Sequence; actual != expected {
			t.Errorf("the server starts with keyring %d, expected %d", actual, expected)
		}
		releasedtest.Check(t, s.adoptKeyring(registry.GetTrust().GetKeyring()))
	}
}

// The server's own trust file predates the revocation, so the saved file is its only record of it.
func TestDamagedKeyringIsRefusedWithAWorkingRemedy(t *testing.T) {
	authorityDirectory, dataDirectory := t.TempDir(), t.TempDir()
	first, err := authority.Create(authorityDirectory)
	releasedtest.Check(t, err)
	registry, err := authority.OpenRegistry(authorityDirectory)
	releasedtest.Check(t, err)
	defer registry.Close()
	releasedtest.Check(t, registry.RevokeCertificates(nil, []string{"operator"}))
	intact := registry.GetTrust().EncodePEM()
	loadSequence := func(content []byte) (uint32, error) {
		releasedtest.Check(t, os.WriteFile(filepath.Join(dataDirectory, savedTrustName), content, 0o600))
		trust := first.GetTrust().Clone()
		_, err := loadKeyringState(trust, vfs.OS, dataDirectory)
		return trust.GetKeyring().Sequence, err
	}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for damage, content := range map[string][]byte{"a flipped bit": flipped, "a truncation": intact[:offset]} {
			if sequence, err := loadSequence(content); err == nil && sequence != 1 {
				t.Fatalf("after %s at offset %d, the server starts without the revocation", damage, offset)
			} else if err != nil && !strings.Contains(err.Error(), "overwrite it with the trust file that the latest `operator task` has updated") {
				t.Fatalf("after %s at offset %d, the error %q lacks the remedy", damage, offset, err)
			}
		}
	}
	if sequence, err := loadSequence(intact); sequence != 1 || err != nil {
		t.Errorf("after the remedy, the server starts with keyring %d and error %v, expected keyring 1", sequence, err)
	}
}
