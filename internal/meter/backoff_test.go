package meter_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

func TestBackoffExcludesTheTimeBetweenFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		releasedtest.Check(t, err)
		keys := identity.NewMeterKeys([32]byte{})
		m, err := meter.New(meter.Config{
			Keys: keys, Credential: issuer.Enroll(7, keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: []string{"shard.invalid:7400"}, Store: new(store.Memory),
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

func TestBackoffExcludesTheWaitForATask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIdleFixture(t, idleOptions{isEnrolledForNextTask: true})
		config := f.config
		config.Store = new(store.Memory)
		m, err := meter.New(config)
		releasedtest.Check(t, err)
		for start := time.Now(); time.Since(start) < day; {
			_, err := m.Participate(t.Context())
			if err == nil || !strings.Contains(err.Error(), "refusing the task") {
				t.Fatalf("error is %v, expected a refusal of the task", err)
			}
			releasedtest.Check(t, m.BackOff(t.Context(), err))
		}
		start := time.Now()
		releasedtest.Check(t, m.BackOff(t.Context(), errors.New("input/output error")))
		if delay := time.Since(start); delay > 5*time.Second {
			t.Errorf("the pause after the first failure is %v, expected at most 5 s", delay)
		}
	})
}
