package meter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/tests/releasedtest"
)

// Raising the time of the encryption has the effect of setting the wall clock back.
func TestClockThatIsSetBackDoesNotKeepTheWitness(t *testing.T) {
	for name, test := range map[string]struct {
		bootAge, runTime time.Duration
		hasWitness       bool
	}{
		"within the hour": {0, 50 * time.Minute, true},
		"after the hour":  {0, time.Hour, false},
		"before the boot": {-time.Minute, 0, false},
	} {
		storage := store.Directory(releasedtest.Third.CopyDirectory(t, "meter"))
		synctest.Test(t, func(t *testing.T) {
			m := openReleasedMeter(t, releasedtest.Third, storage)
			for start := time.Now(); time.Since(start) <= test.runTime; time.Sleep(10 * time.Minute) {
				m.ledger.Pending.EncryptionUnix = time.Now().Add(-test.bootAge).Unix()
				releasedtest.Check(t, m.limitWitnessAge(t.Context(), func(context.Context) error { return nil }))
			}
			summary, err := LoadSummary(storage)
			if hasWitness := summary.Ledger.getWitness() != nil; err != nil || hasWitness != test.hasWitness {
				t.Errorf("%s: the witness is stored: %v, with error %v", name, hasWitness, err)
			}
		})
	}
}
