package meter

import (
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/protocol"
)

// Hooks exposes a meter's secrets, and can make it dishonest. Package testhooks has the only implementation,
// which no deployed program links. The meter erases the secrets that it passes, so a method must copy what it retains.
type Hooks interface {
	// EditDealSecrets must change the secrets in the same way in every call. Package keysharetest has such functions.
	EditDealSecrets(*lattice.Parameters, *keyshare.Secrets)
	// ObserveNoise gets the noised contribution of each upload, before encryption adds rounding errors to it.
	ObserveNoise(unrounded *encrypt.Noised)
	// EditEncryption may replace the parts of the encryption, but must keep its c1. Unless it returns a factory,
	// the meter proves the result as usual.
	EditEncryption(*Encryption) (ProverFactory, error)
	// EncryptCounts is called after EditEncryption, and returns the encrypted counts of the record. encryptCounts
	// is the meter's prover, and noisedCounts are the honest ones.
	EncryptCounts(encryptCounts func([]int32) ([]byte, error), noisedCounts []int32) ([]byte, error)
	// ObserveUpload gets the plaintext of each upload, after the upload is durable.
	ObserveUpload(protocol.RoundID, encrypt.Contribution, *encrypt.Noised)
}
