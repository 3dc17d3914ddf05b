package shard

import (
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

// FillWindow makes every admission wait until release is called.
func (s *Service) FillWindow() (release func()) {
	require(s.transfers.window.slots.TryAcquire(maxWindowSize), "the window is in use")
	return func() { s.transfers.window.slots.Release(maxWindowSize) }
}

// CorruptOpenBatch flips a bit in the body of the first ciphertext that waits for its batch.
func (s *Service) CorruptOpenBatch() {
	s.uploadBatcher.mutex.Lock()
	defer s.uploadBatcher.mutex.Unlock()
	ciphertext := s.uploadBatcher.open.items[0].ciphertext
	ciphertext[len(ciphertext)-100] ^= 1
}

// CorruptOpenRecord flips a bit in the record of the first upload that waits for its batch.
func (s *Service) CorruptOpenRecord() {
	s.uploadBatcher.mutex.Lock()
	defer s.uploadBatcher.mutex.Unlock()
	s.uploadBatcher.open.items[0].record.Signature[40] ^= 1
}

// CorruptPublicKey flips a bit in the replica's copy of the round's public key.
func (s *Service) CorruptPublicKey() {
	_ = s.machine.Read(func(state *State) error {
		state.roundParameters.key.PublicKey[100] ^= 1
		return nil
	})
}

// PrepareRecordVerification returns the second half of a request for record, which has read the parameters now.
func (s *Service) PrepareRecordVerification(record *protocol.Record) (verify func() error) {
	_ = s.machine.Read(func(state *State) error {
		current := state.roundParameters
		verify = func() error {
			_, err := s.verifyRecord(current, record)
			return err
		}
		return nil
	})
	return verify
}

// CorruptNextSums flips the same bit of a body in the next sumCount sums of ciphertexts.
func (s *Service) CorruptNextSums(sumCount int) {
	s.addCiphertexts = func(parameters *lattice.Parameters, uploads []*verifiedUpload) []byte {
		sum := addCiphertexts(parameters, uploads)
		if sumCount--; sumCount >= 0 {
			sum[len(sum)-100] ^= 1
		}
		return sum
	}
}

// CorruptSum flips a bit in a body of the replica's sum.
func (s *Service) CorruptSum() {
	_ = s.machine.Read(func(state *State) (err error) {
		sum := state.sum.Marshal()
		sum[len(sum)-100] ^= 1
		state.sum, err = state.roundParameters.parameters.ParseSum(sum)
		require(err == nil, "the corrupted sum is malformed")
		return nil
	})
}
