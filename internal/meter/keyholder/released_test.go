package keyholder

import (
	"testing"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedState(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		state, err := LoadState(store.Directory(release.CopyDirectory(t, "meter")))
		releasedtest.Check(t, err)
		release.CheckFields(t, "key-holder", struct {
			*State
			decisions []wire.Digest
		}{state, state.decisions[:DecisionMembers]})
	})
}
