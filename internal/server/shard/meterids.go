package shard

import (
	"maps"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// meterList names some meters of one round.
type meterList struct {
	Round    protocol.RoundID
	MeterIDs []identity.MeterID
}

// Code implements [wire.Message].
func (l *meterList) Code(c *wire.Codec) {
	l.Round.Code(c)
	wire.List(c, &l.MeterIDs)
}

// meterSet is a set with a canonical encoding.
type meterSet map[identity.MeterID]bool

// Code implements [wire.Message]. The set must not be nil.
func (m meterSet) Code(c *wire.Codec) {
	codeMeterMap(c, m, func(_ *wire.Codec, isMember *bool) { *isMember = true })
}

// codeMeterMap codes a map that is not nil as a list in ascending order of meter IDs.
func codeMeterMap[V any](c *wire.Codec, values map[identity.MeterID]V, codeValue func(*wire.Codec, *V)) {
	meterIDs := slices.Sorted(maps.Keys(values))
	var previous *identity.MeterID
	wire.ListFunc(c, &meterIDs, func(c *wire.Codec, meterID *identity.MeterID) {
		meterID.Code(c)
		value := values[*meterID]
		if codeValue(c, &value); !c.IsDecoding() {
			return
		}
		if previous != nil && *meterID <= *previous {
			c.Failf("meter %d follows meter %d, expected ascending IDs", *meterID, *previous)
		}
		values[*meterID], previous = value, new(*meterID)
	})
}
