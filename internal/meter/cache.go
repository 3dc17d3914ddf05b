package meter

import (
	"crypto/sha256"
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/identity"
	"blindcohort/internal/memo"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// Cache holds the results of verifying public bytes. Meters that share one must trust the same
// authority.
type Cache struct {
	tasks *memo.Cache[string, *policy.Task]
	keys  *memo.Cache[keyIdentity, *verifiedKey]
}

type keyIdentity struct{ round, encoding wire.Digest }

// NewCache returns an empty cache.
func NewCache() *Cache {
	return &Cache{tasks: memo.New[string, *policy.Task](2), keys: memo.New[keyIdentity, *verifiedKey](1)}
}

// verifyTask decodes a task and checks the authority's signatures and the policy's safety.
func (c *Cache) verifyTask(encoded []byte, authority identity.PublicKey) (*policy.Task, error) {
	return c.tasks.Get(string(encoded), func() (*policy.Task, error) {
		task := new(policy.Task)
		if err := wire.Unmarshal(encoded, task); err != nil {
			return nil, err
		}
		if err := task.Verify(authority); err != nil {
			return nil, fmt.Errorf("refusing the task: %w", err)
		}
		return task, nil
	})
}

// verifiedKey is a round key that a quorum of key holders certified.
type verifiedKey struct {
	certificateDigest wire.Digest
	bundleDigest      wire.Digest
	parameters        *lattice.Parameters
	publicKey         *encrypt.PublicKey
}

func (c *Cache) verifyKey(round *protocol.Round, encoded []byte) (*verifiedKey, error) {
	return c.keys.Get(keyIdentity{round.Hash("cache"), sha256.Sum256(encoded)}, func() (*verifiedKey, error) {
		var key protocol.RoundKey
		if err := wire.Unmarshal(encoded, &key); err != nil {
			return nil, err
		}
		if err := round.VerifyRoundKey(&key); err != nil {
			return nil, err
		}
		parameters, err := round.DeriveParameters(key.Certificate.RosterSize)
		if err != nil {
			return nil, err
		}
		publicKey, err := encrypt.ParsePublicKey(parameters, key.PublicKey)
		return &verifiedKey{round.HashCertificate(&key.Certificate), key.Certificate.BundleDigest, parameters, publicKey}, err
	})
}
