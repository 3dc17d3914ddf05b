package meter_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/identity"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/releasedtest"
)

func TestBackoffExcludesTheTimeBetweenFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		releasedtest.Check(t, err)
		keys := identity.NewMeterKeys([32]byte{})
		m, err := meter.New(meter.Config{
			Keys: keys, Credential: issuer.Enroll(7, keys.PublicKeys(), false), Trust: issuer.Trust(), Servers: []string{"shard.invalid:7400"}, Store: new(store.Memory),
		})
		releasedtest.Check(t, err)
		for index := range 2 {
			start := time.Now()
			releasedtest.Check(t, m.BackOff(t.Context(), errors.New("input/output error")))
			if delay := time.Since(start); delay > 5*time.Second {
				t.Errorf("the pause after failure %d is %v, expected at most 5 s", index, delay)
			}
			time.Sleep(50 * time.Minute)
		}
	})
}
