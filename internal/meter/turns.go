package meter

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

// The meters of a narrowband segment download each bundle at the same time, so each measures its share of the segment. If that
// is too small for a round, only a corresponding fraction of them joins, one after another. A segment with too many turns then loses
// only its last ones, before they are charged. No meter needs to know its segment, and nothing depends
// on the readings or the group. journal/narrowband-turns.md has the measurements.
const (
	// turnPeriod is the number of consecutive rounds in which every such meter has a turn.
	turnPeriod = 8
	// turnStride is coprime to turnPeriod, and spreads a meter's turns evenly over it.
	turnStride = 3
	// turnRotation moves a meter within its part of the positions once per period. The golden ratio leaves the smallest gaps.
	turnRotation = math.Phi - 1
	// turnLoad is the part of the window that a segment's turns take on average.
	turnLoad = 0.95
	// turnOverlap is the part of the window by which a turn starts early. One meter alone cannot saturate a segment.
	turnOverlap = 0.1
)

// linkVerdict says whether a meter's link lets it join a round.
type linkVerdict uint8

const (
	linkSuffices linkVerdict = iota
	linkHasTurn
	linkAwaitsTurn
	linkTooSlow
)

// classifyLink returns the verdict for a meter whose transfers would take transferTime if all meters joined. turnPosition
// is the result of [participation.computeTurnPosition].
func classifyLink(transferTime, window time.Duration, turnPosition float64) linkVerdict {
	switch turnFraction := turnLoad * float64(window) / float64(transferTime); {
	case transferTime <= window:
		return linkSuffices
	case window < protocol.MinTurnWindow || turnFraction < 1.0/turnPeriod:
		return linkTooSlow
	case turnPosition < turnFraction:
		return linkHasTurn
	}
	return linkAwaitsTurn
}

// computeTurnDelay returns the time from the opening of the uploads to the start of a turn. Its arguments are those of [classifyLink].
// A segment that served its meters in the order of their positions would reach this one after turnPosition * transferTime.
func computeTurnDelay(transferTime, window time.Duration, turnPosition float64) time.Duration {
	return time.Duration(max(turnPosition*float64(transferTime)-turnOverlap*float64(window), 0))
}

// waitForTurn leaves the segment to the other meters for delay.
func (p *participation) waitForTurn(ctx context.Context, delay time.Duration) error {
	p.shard.Close()
	return client.Sleep(ctx, delay, p.getIdleHandler())
}

// computeTurnSilence returns the [client.Request.MaxSilence] of the ciphertext, or zero without a turn. Behind a long queue, TCP waits for
// minutes before it repeats a lost segment, and a new connection resumes sooner. The limit grows, in case that silence is the queue's delay.
func (s *proofState) computeTurnSilence() time.Duration {
	if !s.takesTurn {
		return 0
	}
	return protocol.MaxRetryGap * time.Duration(1+s.timing.failureCount)
}

// computeTurnPosition returns a value in [0, 1) that is uniform over the meters, and below 1/turnPeriod once in any
// turnPeriod consecutive training steps or decrypted measurement rounds. That lowest position changes with each period,
// because the last turns of a full segment withdraw.
func (p *participation) computeTurnPosition() float64 {
	roundIndex := p.view.bundle.Step
	if p.view.bundle.IsMeasurement() { // those rounds have one step
		if record, err := measurement.Decode(p.view.bundle.Measurement); err == nil {
			roundIndex += uint32(len(record.Rounds))
		}
	}
	digest := wire.Hash("turn", &p.config.Credential.MeterID)
	firstPart, offset := math.Modf(math.Ldexp(float64(binary.BigEndian.Uint32(digest[:])), -32) * turnPeriod)
	part := (uint32(firstPart) + roundIndex*turnStride) % turnPeriod
	return (float64(part) + math.Mod(offset+float64(roundIndex/turnPeriod)*turnRotation, 1)) / turnPeriod
}
