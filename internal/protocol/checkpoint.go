package protocol

import (
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// CheckpointQuorum is the number of key holders that store a checkpoint's ID before its receipts are issued. Every
// quorum of endorsers includes more of them than can be stolen.
const CheckpointQuorum = lattice.CommitteeSize - policy.Quorum + lattice.Threshold

// CheckpointInterval is the least mean time between two IDs that a key holder stores. It limits its writes to flash storage.
const CheckpointInterval = 200 * time.Millisecond

// CheckpointID identifies all uploads that the coordinator had recorded in a round at one time, as a position in a hash
// chain. The zero value precedes the first upload.
type CheckpointID struct {
	Sequence int
	Digest   wire.Digest
}

// Code implements [wire.Message].
func (i *CheckpointID) Code(c *wire.Codec) {
	c.Int(&i.Sequence)
	i.Digest.Code(c)
}
