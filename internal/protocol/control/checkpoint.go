package control

import (
	"bytes"
	"context"
	"math/bits"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// RouteCheckpoint is a shard's route that compares its state with the [StoredCheckpoint] in the body.
const RouteCheckpoint protocol.Route = "POST /rounds/{round}/checkpoint"

// Checkpoint identifies the check-ins and receipts that a shard had committed in a round at one time.
// The coordinator stores the latest one, so that it notices when the shard no longer has all of them.
type Checkpoint struct {
	Phase        protocol.Phase // of the shard's directive; it says whether the roster and the receipts are final
	RosterCount  int
	RosterDigest wire.Digest // of the meter IDs in order of arrival; zero if RosterCount is 0
	// ReceiptBitmap has the roster indexes of the meters with a receipt. It has no trailing zero bytes.
	ReceiptBitmap protocol.Bitmap
}

// Code implements [wire.Message].
func (p *Checkpoint) Code(c *wire.Codec) {
	wire.Uint8(c, &p.Phase)
	c.Int(&p.RosterCount)
	p.RosterDigest.Code(c)
	c.Bytes((*[]byte)(&p.ReceiptBitmap))
}

// ComputeDigest returns a digest of the phase, the roster and the meters with a receipt.
func (p *Checkpoint) ComputeDigest() wire.Digest { return wire.Hash("whole checkpoint", p) }

// StoredCheckpoint is a checkpoint that the coordinator has committed.
type StoredCheckpoint struct {
	Checkpoint
	// Unacknowledged has the roster indexes of the uploads whose receipts wait for [protocol.CheckpointQuorum] key holders.
	Unacknowledged protocol.Bitmap
}

// Code implements [wire.Message].
func (p *StoredCheckpoint) Code(c *wire.Codec) {
	p.Checkpoint.Code(c)
	c.Bytes((*[]byte)(&p.Unacknowledged))
}

// SelectAcknowledged returns the checkpoint with only the uploads whose receipts may be issued.
func (p *StoredCheckpoint) SelectAcknowledged() *Checkpoint {
	acknowledged, excluded := p.Checkpoint, &Checkpoint{ReceiptBitmap: p.Unacknowledged}
	bitmap := slices.Clone(p.ReceiptBitmap)
	for index := range bitmap {
		bitmap[index] = p.maskAbsentBits(excluded, index)
	}
	acknowledged.ReceiptBitmap = bytes.TrimRight(bitmap, "\x00")
	return &acknowledged
}

// Publication identifies the receipts of the last endorsed round, and of the last later one that had receipts.
type Publication struct {
	Round             protocol.RoundID
	CheckpointDigests []wire.Digest // of the sealed checkpoints, by shard
	// The summary of UnpublishedRound counts the uploads in FinalCheckpoints, which the shards may not have been sent yet.
	UnpublishedRound protocol.RoundID
	FinalCheckpoints []Checkpoint // by shard, or empty
}

// Code implements [wire.Message].
func (p *Publication) Code(c *wire.Codec) {
	p.Round.Code(c)
	wire.List(c, &p.CheckpointDigests)
	p.UnpublishedRound.Code(c)
	wire.List(c, &p.FinalCheckpoints)
}

// HasReceipt reports whether the meter at a roster index has a receipt.
func (p *Checkpoint) HasReceipt(rosterIndex int) bool { return p.ReceiptBitmap.Contains(rosterIndex) }

// CountReceipts returns the number of receipts.
func (p *Checkpoint) CountReceipts() int { return p.CountReceiptsAbsentFrom(new(Checkpoint)) }

// CountReceiptsAbsentFrom returns the number of receipts that other, of the same roster, lacks.
func (p *Checkpoint) CountReceiptsAbsentFrom(other *Checkpoint) (count int) {
	for index := range p.ReceiptBitmap {
		count += bits.OnesCount8(p.maskAbsentBits(other, index))
	}
	return count
}

// ListReceiptsAbsentFrom returns the roster indexes of the receipts that other, of the same roster, lacks.
func (p *Checkpoint) ListReceiptsAbsentFrom(other *Checkpoint) (rosterIndexes []int) {
	for index := range p.ReceiptBitmap {
		for absentBits := p.maskAbsentBits(other, index); absentBits != 0; absentBits &= absentBits - 1 {
			rosterIndexes = append(rosterIndexes, 8*index+bits.TrailingZeros8(absentBits))
		}
	}
	return rosterIndexes
}

// maskAbsentBits returns the bits of one byte of the bitmap that other lacks.
func (p *Checkpoint) maskAbsentBits(other *Checkpoint, index int) byte {
	if index < len(other.ReceiptBitmap) {
		return p.ReceiptBitmap[index] &^ other.ReceiptBitmap[index]
	}
	return p.ReceiptBitmap[index]
}

// Comparison is a shard's answer to a [Checkpoint]. It reflects every command committed before the request.
type Comparison struct {
	Round    protocol.RoundID // of the shard's directive
	Revision uint64           // of the shard's directive
	Losses   []replica.StateLoss
	// LacksCheckIns means that the shard's roster does not start with the checkpoint's. All receipts
	// of the checkpoint then count as missing.
	LacksCheckIns       bool
	MissingReceiptCount int
	// IsReopened means that the shard is in a phase before the checkpoint's, or has added to a roster or
	// to a set of receipts that was final in the checkpoint.
	IsReopened bool
	Current    Checkpoint // empty unless Round is the requested round
	// LastSealedRound is the shard's latest round that accepts no more uploads, with its number of
	// receipts. A round without receipts may be skipped.
	LastSealedRound        protocol.RoundID
	LastSealedReceiptCount int
	// IsLastSealedRoundLost means that the shard has left that round, and knows that it lacks its receipts.
	IsLastSealedRoundLost bool
	// IsRoundLost means that a meter's receipt proves a loss in the requested round, or that it is open and Losses does.
	IsRoundLost bool
	ShardCount  int // of the shard's directive
	// MissingReceiptRound is the latest round of which a meter has presented a receipt that the shard lacks, or 0.
	MissingReceiptRound protocol.RoundID
	// UploadRounds holds the shard's rounds that may have charged meters, ascending from the requested one.
	UploadRounds []protocol.RoundID
}

// Code implements [wire.Message].
func (m *Comparison) Code(c *wire.Codec) {
	m.Round.Code(c)
	wire.Uint64(c, &m.Revision)
	wire.List(c, &m.Losses)
	c.Bool(&m.LacksCheckIns)
	c.Int(&m.MissingReceiptCount)
	c.Bool(&m.IsReopened)
	m.Current.Code(c)
	m.LastSealedRound.Code(c)
	c.Int(&m.LastSealedReceiptCount)
	c.Bool(&m.IsLastSealedRoundLost)
	c.Bool(&m.IsRoundLost)
	c.Int(&m.ShardCount)
	m.MissingReceiptRound.Code(c)
	wire.List(c, &m.UploadRounds)
}

// CompareCheckpoint asks a shard whether it still has everything in checkpoint, which is of round. The
// shard now issues the receipts of its acknowledged uploads. In the upload
// phase, the shard holds its answer for up to 200 ms until it has further uploads.
func (g Group) CompareCheckpoint(ctx context.Context, round protocol.RoundID, checkpoint *StoredCheckpoint) (*Comparison, error) {
	body, err := g.call(ctx, checkpoint, RouteCheckpoint, round)
	if err != nil {
		return nil, err
	}
	comparison := new(Comparison)
	return comparison, wire.Unmarshal(body, comparison)
}

// LossRecord is the permanent record of a group that has lost committed state, or may have.
type LossRecord struct {
	Group  string `json:"group"`
	Reason string `json:"reason"`
	// Round is the coordinator's round when it learned of the loss. A shard's loss refuses it if it is open.
	// The coordinator's own loss leaves the outcomes from this round on unknown.
	Round          protocol.RoundID `json:"round_id"`
	IsRoundRefused bool             `json:"is_round_refused"`
	// UnixNano is when the loss was recorded, or 0 if that is unknown. [LossRecord.Code] omits it.
	UnixNano int64 `json:"unix_nano,omitzero"`
}

// Code implements [wire.Message].
func (r *LossRecord) Code(c *wire.Codec) {
	c.String(&r.Group)
	c.String(&r.Reason)
	r.Round.Code(c)
	c.Bool(&r.IsRoundRefused)
}

// HasUnrecordedLoss reports whether member knows of a loss of its group that StateLosses does not list yet.
func (s *Status) HasUnrecordedLoss(member MemberStatus) bool {
	return slices.ContainsFunc(member.OwnLosses, func(loss replica.StateLoss) bool { return !slices.ContainsFunc(s.RecordedOwnLosses, loss.IsSameEvent) })
}
