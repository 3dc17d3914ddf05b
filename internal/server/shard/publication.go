package shard

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// followPublication is [followDirective] with the coordinator's last endorsed round. A shard that has fallen back
// onto old disks does not know of its loss. It finds the loss here, in the same entry that archives the round, so it
// never denies an upload that was counted.
type followPublication struct{ control.Publication }

func (f *followPublication) Apply(s *State, payload []byte) error {
	firstLost, hasLoss := s.findFirstLostRound(&f.Publication)
	if s.index < len(f.FinalCheckpoints) {
		for _, meterID := range s.listConfirmable(f.UnpublishedRound, &f.FinalCheckpoints[s.index]) {
			delete(s.unconfirmed, meterID)
		}
	}
	err := new(followDirective).Apply(s, payload)
	if next := s.getCursor().Round; hasLoss && next > f.Round {
		s.archive.gaps = append(s.archive.gaps, roundGap{firstLost, next})
	}
	return err
}

// findFirstLostRound reports whether the state, which has not archived the endorsed round yet, lacks its receipts.
func (s *State) findFirstLostRound(published *control.Publication) (first protocol.RoundID, hasLoss bool) {
	cursor := s.getCursor()
	if s.index >= len(published.CheckpointDigests) || cursor.Round > published.Round {
		return 0, false
	}
	switch {
	case cursor.Phase != protocol.PhaseSeal || len(s.unconfirmed) > 0:
		return cursor.Round, true
	case cursor.Round < published.Round:
		return cursor.Round + 1, true
	}
	return cursor.Round, !s.hasEndorsedUploads(published)
}

// hasEndorsedUploads reports whether the state is sealed with exactly the uploads of the endorsed round.
func (s *State) hasEndorsedUploads(published *control.Publication) bool {
	return s.getCursor().Round == published.Round && s.index < len(published.CheckpointDigests) &&
		new(s.newCheckpoint()).ComputeDigest() == published.CheckpointDigests[s.index]
}
