package adversarial

import (
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/uploadtest"
)

// forgery makes a stolen meter's ciphertext. Its c1 must not depend on the roster size.
type forgery func(p *lattice.Parameters) []byte

// forgeZero returns the encryption of zero with no randomness, which is valid under every key. It is
// the control of the other forgeries.
func forgeZero(p *lattice.Parameters) []byte {
	ciphertext := make([]byte, p.GetCiphertextSize())
	ciphertext[0] = p.NewSum().Marshal()[0] // the format version
	return ciphertext
}

// forgeConstant sets c1 to a constant, so that decryption would return a multiple of the key. At about
// 2^50 it exceeds the flooding noise and leaves the counts plausible, so only the canaries detect it.
func forgeConstant(p *lattice.Parameters) []byte {
	ciphertext := forgeZero(p)
	fillWithGarbage(ciphertext[1:7])
	return ciphertext
}

// forgeCounts puts garbage in the first count coefficients. Garbage must not reach the padding at
// the end of a field, or the shard would refuse the ciphertext.
func forgeCounts(p *lattice.Parameters) []byte {
	ciphertext := forgeZero(p)
	end, _ := locateFirstSlot(p)
	fillWithGarbage(ciphertext[end-p.GetCountsSize() : end-p.GetCountsSize()/2])
	return ciphertext
}

// forgeKey puts garbage in the coefficients that encrypt the body key of slot 0.
func forgeKey(p *lattice.Parameters) []byte {
	ciphertext := forgeZero(p)
	start, _ := locateFirstSlot(p)
	fillWithGarbage(ciphertext[start : start+512])
	return ciphertext
}

// forgeBody puts garbage in the body of slot 0.
func forgeBody(p *lattice.Parameters) []byte {
	ciphertext := forgeZero(p)
	_, end := locateFirstSlot(p)
	fillWithGarbage(ciphertext[end-1024 : end-8])
	return ciphertext
}

// locateFirstSlot returns the offsets of the key coefficients and the body of slot 0.
func locateFirstSlot(p *lattice.Parameters) (start, end int) {
	slotsSize := p.SumSize() - p.GetHeaderSumSize()
	start = p.GetCiphertextSize() - slotsSize
	return start, start + slotsSize/p.GetSpec().SlotCount
}

func fillWithGarbage(field []byte) {
	for index := range field {
		field[index] = 0x55
	}
}

// newCheckIn returns a check-in that commits to the c1 of ciphertext.
func (e enrollee) newCheckIn(round *protocol.Round, p *lattice.Parameters, ciphertext []byte) protocol.CheckIn {
	commitment := round.HashCommitment(e.credential.MeterID, p.HashHeaders(ciphertext))
	return protocol.CheckIn{Credential: e.credential, Commitment: commitment, Signature: e.keys.Signer.Sign(round.HashCheckIn(commitment))}
}

// newRecord returns a correctly signed record of ciphertext, with encrypted counts of zero.
func (e enrollee) newRecord(round *protocol.Round, key *protocol.RoundKey, ciphertext []byte) protocol.Record {
	return uploadtest.NewRecord(round, key, e.credential.MeterID, e.keys.Signer, ciphertext, nil)
}
