package coordinator

import (
	"testing"

	"blindcohort/internal/releasedtest"
	"blindcohort/internal/server/machine/machinetest"
)

func TestReleasedLogsAndSnapshots(t *testing.T) {
	machinetest.Released[*State]{
		Definition: newDefinition(releasedtest.LoadTrust(t).Key()),
		Names:      []string{"coordinator/1-decrypt", "coordinator/2-idle", "coordinator/3-halted", "coordinator/4-roster"},
		Describe:   func(state *State) any { return state },
		Renames:    []string{".Review.", "."},
	}.Check(t)
}
