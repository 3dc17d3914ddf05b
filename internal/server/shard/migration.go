package shard

import (
	"cmp"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// addUpload adds the verified ciphertext in its payload to the sum, unless the meter already has one
// there. Only released logs have it: their receipts were issued at once, and counted toward no limit.
type addUpload struct {
	Round  protocol.RoundID
	Record protocol.Record
}

func (a *addUpload) Code(c *wire.Codec) {
	a.Round.Code(c)
	a.Record.Code(c)
}

func (a *addUpload) Apply(s *State, ciphertext []byte) error {
	if isCommitted, err := s.checkUpload(a.Record.NewReceipt(a.Round)); isCommitted || err != nil {
		return err
	}
	if err := cmp.Or(s.sum.Add(ciphertext), s.duplicateSum.Add(ciphertext)); err != nil {
		return protocol.Errorf(protocol.Malformed, "ciphertext of meter %d: %v", a.Record.MeterID, err)
	}
	s.addRecord(a.Record)
	return nil
}
