package shard

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine/machinetest"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedLogsAndSnapshots(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		machinetest.Released[*State]{
			Release:    release,
			Directory:  "shard",
			Definition: newDefinition(1, release.LoadTrust(t).GetKey()),
			Describe: func(state *State) any {
				fields := releasedtest.Fields{"state": state, "bundleChecksum": httpapi.ChecksumBundle(state.directive.Bundle)}
				fields["encodedMeterIDs"] = wire.Marshal(wire.Func(func(c *wire.Codec) { wire.List(c, &state.meterIDs) }))[4:]
				if fields["closedRosterDigest"] = (wire.Digest{}); state.getCursor().Phase >= protocol.PhaseRoster {
					fields["closedRosterDigest"] = state.hashRosterPrefix(len(state.roster))
				}
				if state.sum != nil {
					fields["sum"] = state.sum.Marshal()
				}
				return fields
			},
			Renames: []string{"state.bundleChecksum", "bundleChecksum", "state.encodedMeterIDs", "encodedMeterIDs", "state.closedRosterDigest", "closedRosterDigest"},
		}.Check(t)
	})
}
