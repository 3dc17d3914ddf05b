package adversarial

import (
	"crypto/sha256"
	"slices"
	"testing"

	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/protocol"
)

// The server has the signing key of one contributor, and admits whatever that meter sends.
func TestVerifierRefusesUnprovedCounts(t *testing.T) {
	t.Parallel()
	replaceCounts := func(forge func(own, other []byte) []byte) func(*script) {
		return func(s *script) {
			s.buildRanges()
			countContext, err := s.round.NewCountContext(&s.key)
			requireNoError(s.t, err)
			record := s.ranges[0].Entries[0].Record
			coefficients, own := countContext.SplitCounts(record)
			_, other := countContext.SplitCounts(s.ranges[0].Entries[1].Record)
			record.Counts = slices.Concat(coefficients, forge(own, other))
			record.Signature = s.meters[record.MeterID].keys.Signer.Sign(s.round.HashRecord(s.progress.Certificate, record))
		}
	}
	replaceKey := func(editCertificate func(*protocol.RoundKey)) func(*script) {
		return func(s *script) {
			s.buildRanges()
			key := &s.ranges[0].Key
			latticeKey, _ := s.round.SplitPublicKey(key.PublicKey)
			key.PublicKey = slices.Concat(latticeKey, countstest.NewCommittee(s.round.GetSlotCount()).PublicKey)
			editCertificate(key)
		}
	}
	getRecording(t).attested.runAttacks(t, probeAttestation,
		attack{"inflated", replaceCounts(func(own, _ []byte) []byte { return countstest.ShiftCount(own, 1, 1<<30) }), "invalid proof"},
		attack{"copied from another meter", replaceCounts(func(_, other []byte) []byte { return other }), "invalid proof"},
		attack{"missing", replaceCounts(func(_, _ []byte) []byte { return nil }), "record of meter"},
		attack{"another count key", replaceKey(func(*protocol.RoundKey) {}), "does not match the round certificate"},
		attack{"another count key with its own certificate", replaceKey(func(key *protocol.RoundKey) {
			key.Certificate.PublicKeyHash = sha256.Sum256(key.PublicKey)
		}), "without the key of certificate"},
		attack{"the bounds of another roster", func(s *script) {
			s.buildRanges()
			s.ranges[0].Key.Certificate.RosterSize++
		}, "without the key of certificate"})
}
