package coordinator

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// checkpointChain orders the checkpoints of all shards that add uploads, and records how far each key holder has stored it.
// Key holders do not roll back with the servers' disks. A coordinator that has lost a link never has its ID again, unless it
// records the same uploads again, so the members that have acknowledged a lost receipt cannot endorse.
type checkpointChain struct {
	links   []checkpointLink
	members [lattice.CommitteeSize]memberCheckpoint
}

type checkpointLink struct {
	digest       wire.Digest // of the previous link's ID and the command that added this one
	shardIndex   int
	addedIndexes []int // in the shard's roster
}

type memberCheckpoint struct {
	sequence     int  // the highest that the member has acknowledged
	hasUnknownID bool // it has presented an ID that is not in the chain
}

// Code implements [wire.Message].
func (h *checkpointChain) Code(c *wire.Codec) {
	wire.ListFunc(c, &h.links, func(c *wire.Codec, link *checkpointLink) {
		link.digest.Code(c)
		c.Int(&link.shardIndex)
		wire.ListFunc(c, &link.addedIndexes, (*wire.Codec).Int)
	})
	for index := range h.members {
		c.Int(&h.members[index].sequence)
		c.Bool(&h.members[index].hasUnknownID)
	}
}

func (h *checkpointChain) getID(sequence int) protocol.CheckpointID {
	if sequence == 0 {
		return protocol.CheckpointID{}
	}
	return protocol.CheckpointID{Sequence: sequence, Digest: h.links[sequence-1].digest}
}

func (h *checkpointChain) getLatestID() protocol.CheckpointID { return h.getID(len(h.links)) }

func (h *checkpointChain) containsID(id protocol.CheckpointID) bool {
	return id.Sequence <= len(h.links) && h.getID(id.Sequence) == id
}

func (h *checkpointChain) addLink(extension *extendCheckpoint) {
	digest := wire.Hash("checkpoint chain", new(h.getLatestID()), extension)
	h.links = append(h.links, checkpointLink{digest, extension.ShardIndex, extension.AddedIndexes})
}

// recordID notes that a member has stored id.
func (h *checkpointChain) recordID(memberIndex int, id protocol.CheckpointID) {
	if member := &h.members[memberIndex]; h.containsID(id) {
		member.sequence = max(member.sequence, id.Sequence)
	} else {
		member.hasUnknownID = true
	}
}

// countCurrentMembers returns the number of members that have stored the latest ID.
func (h *checkpointChain) countCurrentMembers() (count int) {
	for _, member := range &h.members {
		if member.sequence == len(h.links) {
			count++
		}
	}
	return count
}

// isLossProved reports whether more members have presented an unknown ID than can be stolen.
func (h *checkpointChain) isLossProved() bool {
	count := 0
	for _, member := range &h.members {
		if member.hasUnknownID {
			count++
		}
	}
	return count >= lattice.Threshold
}

// listUnacknowledgedLinks returns the links whose receipts must wait. An endorsed manifest fixes all uploads.
func (r *roundState) listUnacknowledgedLinks() []checkpointLink {
	if r.phase == protocol.PhaseDecrypt {
		return nil
	}
	var sequences [lattice.CommitteeSize]int
	for index, member := range &r.chain.members {
		sequences[index] = member.sequence
	}
	slices.Sort(sequences[:])
	return r.chain.links[sequences[len(sequences)-protocol.CheckpointQuorum]:]
}

func (r *roundState) countUnacknowledgedUploads() (count int) {
	for _, link := range r.listUnacknowledgedLinks() {
		count += len(link.addedIndexes)
	}
	return count
}

// getStoredCheckpoint returns a shard's checkpoint with the uploads whose receipts must wait.
func (r *roundState) getStoredCheckpoint(shardIndex int) *control.StoredCheckpoint {
	stored := &control.StoredCheckpoint{Checkpoint: r.getCheckpoint(shardIndex).Checkpoint}
	for _, link := range r.listUnacknowledgedLinks() {
		if link.shardIndex == shardIndex {
			for _, index := range link.addedIndexes {
				stored.Unacknowledged = stored.Unacknowledged.Add(index)
			}
		}
	}
	return stored
}

// presentedID is the checkpoint ID that a member has stored.
type presentedID struct {
	fromMember
	ID protocol.CheckpointID
}

// Code implements [wire.Message].
func (p *presentedID) Code(c *wire.Codec) {
	p.fromMember.Code(c)
	p.ID.Code(c)
}

// recordCheckpointIDs stores the IDs that members have presented to one replica. It ignores those of other rounds.
type recordCheckpointIDs struct{ Presented []presentedID }

func (r *recordCheckpointIDs) Code(c *wire.Codec) { wire.List(c, &r.Presented) }

func (r *recordCheckpointIDs) Apply(s *State, _ []byte) error {
	for _, presented := range r.Presented {
		if s.acceptsCheckpointIDs(presented.Round) {
			s.round.chain.recordID(presented.MemberIndex, presented.ID)
		}
	}
	return nil
}

// acceptsCheckpointIDs reports whether round has opened its uploads, and is not endorsed yet.
func (s *State) acceptsCheckpointIDs(round protocol.RoundID) bool {
	return round == s.bundle.Version && s.round.phase >= protocol.PhaseUpload && s.round.phase <= protocol.PhaseEndorse
}
