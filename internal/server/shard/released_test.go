package shard

import (
	"testing"

	"blindcohort/internal/releasedtest"
	"blindcohort/internal/server/machine/machinetest"
)

func TestReleasedLogsAndSnapshots(t *testing.T) {
	machinetest.Released[*State]{
		Definition: newDefinition(1, releasedtest.LoadTrust(t).Key()),
		Names:      []string{"shard/1-sealed", "shard/2-idle"},
		Describe: func(state *State) any {
			fields := releasedtest.Fields{"state": state}
			if state.sum != nil {
				fields["sum"] = state.sum.Marshal()
			}
			return fields
		},
	}.Check(t)
}
