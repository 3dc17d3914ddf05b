package cli

import (
	"testing"

	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/tests/releasedtest"
)

// The sample's key share has expired.
func TestMeterWithAnInvalidFlagErasesExpiredSecrets(t *testing.T) {
	for _, test := range []struct {
		flags    []string
		isErased bool
	}{
		{nil, true},
		{[]string{"--readings=a.csv", "--unknown", "value"}, true},
		{[]string{"--readings=a.csv", "--time-zone", "Europe/Nowhere"}, true},
		{[]string{"--readings=a.csv", "--learner", "no-such-program"}, true},
		{[]string{"--readings=a.csv", "stray"}, true},
		{[]string{"--worker=true", "--unknown=1"}, false}, // its lock could keep the next meter from starting
	} {
		directory := releasedtest.Second.CopyDirectory(t, "meter")
		exitCode := Run(append(append([]string{"meter"}, test.flags...), "--state", directory))
		state, err := keyholder.LoadState(store.Directory(directory))
		releasedtest.Check(t, err)
		if _, keyShare := state.GetSecrets(); exitCode != 1 || (len(keyShare) == 0) != test.isErased {
			t.Errorf("%q: the exit code is %d and the key share has %d bytes, expected a failure and an erasure: %t", test.flags, exitCode, len(keyShare), test.isErased)
		}
	}
}
