package shard

import (
	"hash"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// rosterBlockLength is the number of meter IDs between two retained states of the hash.
const rosterBlockLength = 1024

// rosterHasher computes the [control.Checkpoint] digest of any prefix of the roster, in a time that does not depend on its length.
type rosterHasher struct {
	meterIDs    []identity.MeterID // in order of arrival
	blockStates []hash.Cloner      // after each complete block
}

func (h *rosterHasher) addMeterID(meterID identity.MeterID) {
	if h.meterIDs = append(h.meterIDs, meterID); len(h.meterIDs)%rosterBlockLength == 0 {
		h.blockStates = append(h.blockStates, h.absorbPrefix(len(h.meterIDs)))
	}
}

// absorbPrefix returns a new state of the hash, after the first meterCount IDs.
func (h *rosterHasher) absorbPrefix(meterCount int) hash.Cloner {
	state, blockCount := wire.NewHash("checkpoint"), min(meterCount/rosterBlockLength, len(h.blockStates))
	if blockCount > 0 {
		state, _ = h.blockStates[blockCount-1].Clone() // SHA-256 never fails
	}
	_ = wire.Write(state, wire.Func(func(c *wire.Codec) { // nor does its Write
		for index := blockCount * rosterBlockLength; index < meterCount; index++ {
			h.meterIDs[index].Code(c)
		}
	}))
	return state
}

// hashRosterPrefix returns the digest of the first meterCount check-ins.
func (h *rosterHasher) hashRosterPrefix(meterCount int) wire.Digest {
	if meterCount == 0 {
		return wire.Digest{}
	}
	return wire.Digest(h.absorbPrefix(meterCount).Sum(nil))
}
