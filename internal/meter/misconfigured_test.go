package meter_test

import (
	"context"
	"testing"
	"testing/synctest"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/tests/releasedtest"
)

func TestOnlyAFinishedCheckGivesTheOutcomeMisconfigured(t *testing.T) {
	for isKnown, expected := range map[bool]meter.Outcome{true: meter.OutcomeMisconfigured, false: meter.OutcomeMissed} {
		synctest.Test(t, func(t *testing.T) {
			f := startIdleFixture(t, idleOptions{})
			config, callCount := f.config, 0
			config.Store = new(store.Memory)
			config.IsConfigured = func(context.Context) (bool, bool) {
				callCount++
				return false, isKnown
			}
			f.publishPhase(1, protocol.PhaseCheckIn)
			m, err := meter.New(config)
			releasedtest.Check(t, err)
			if result, err := m.Participate(t.Context()); err != nil || result.Outcome != expected || callCount != 1 {
				t.Errorf("the outcome is %q with error %v after %d checks, expected %q after one", result.Outcome, err, callCount, expected)
			}
		})
	}
}
