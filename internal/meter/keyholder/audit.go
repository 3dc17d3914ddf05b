package keyholder

import "blindcohort/internal/crypto/lattice/keyshare"

// GetSecrets returns the stored seed and the encoded key share, which is empty until the deals are
// combined. The simulator records them so that a checker can search the servers for them.
func (s *State) GetSecrets() (keyshare.Seed, []byte) { return *s.seed, s.keyShare }
