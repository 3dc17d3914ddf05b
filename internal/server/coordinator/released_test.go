package coordinator

import (
	"testing"

	"blindcohort/internal/server/machine/machinetest"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedLogsAndSnapshots(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		machinetest.Released[*State]{
			Release:    release,
			Directory:  "coordinator",
			Definition: newDefinition(release.LoadTrust(t).GetKey()),
			Describe:   func(state *State) any { return state },
			Renames: []string{
				".Review.", ".", "key.Votes", "key.Confirmations", "Key.Votes", "Key.Confirmations",
				"allowance", "remainingRoundCount", "hasUsedAllowance", "isCounted", "setAllowance", "setRemainingRoundCount", ".Seen.", ".Observed.",
			},
		}.Check(t)
	})
}
