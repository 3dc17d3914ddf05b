package uploadtest

import (
	"crypto/sha256"
	"slices"

	"blindcohort/internal/crypto/counts/prover"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
)

// NewRecord returns the signed record of ciphertext, whose encrypted counts are noisedCounts, or zeros if that is
// nil. Their seed is the ciphertext's hash, so the result is reproducible and hides nothing. It panics if key or
// a count is invalid.
func NewRecord(round *protocol.Round, key *protocol.RoundKey, meterID identity.MeterID, signer *identity.Signer, ciphertext []byte, noisedCounts []int32) protocol.Record {
	if noisedCounts == nil {
		noisedCounts = make([]int32, round.GetSlotCount())
	}
	parameters, countContext := requireValue(round.DeriveParameters(key.Certificate.RosterSize)), requireValue(round.NewCountContext(key))
	record := protocol.Record{MeterID: meterID, HeaderHash: parameters.HashHeaders(ciphertext), CiphertextHash: sha256.Sum256(ciphertext)}
	encrypted := requireValue(prover.New(countContext.Statement).Encrypt(countContext.HashContext(meterID), noisedCounts, record.CiphertextHash))
	record.Counts = slices.Concat(parameters.GetCounts(ciphertext), encrypted)
	record.Signature = signer.Sign(round.HashRecord(round.HashCertificate(&key.Certificate), &record))
	return record
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
