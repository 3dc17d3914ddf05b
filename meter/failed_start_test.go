package meter

import (
	"strings"
	"testing"

	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/tests/releasedtest"
)

// The sample's key share has expired.
func TestRunWithAMissingLearnerErasesExpiredSecrets(t *testing.T) {
	m := newMeter(t)
	m.config.StateDirectory, m.config.LearnerCommand = releasedtest.Second.CopyDirectory(t, "meter"), "no-such-program"
	runErr := m.Run(t.Context())
	state, err := keyholder.LoadState(store.Directory(m.config.StateDirectory))
	requireNoError(t, err)
	if _, keyShare := state.GetSecrets(); runErr == nil || !strings.Contains(runErr.Error(), "no-such-program") || len(keyShare) > 0 {
		t.Errorf("error is %v and the key share has %d bytes, expected an error about the learner and no key share", runErr, len(keyShare))
	}
}
