package keyholder

import (
	"testing"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/releasedtest"
)

func TestReleasedState(t *testing.T) {
	state, err := LoadState(store.Directory(releasedtest.CopyDirectory(t, "meter")))
	releasedtest.Check(t, err)
	releasedtest.CheckFields(t, "key-holder", state)
}
