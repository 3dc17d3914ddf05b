package keyholder

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/tests/releasedtest"
)

const testLifetime = 2 * time.Hour

// runBoot boots a member and runs it for uptime. Every bubble starts at the same time, as does a
// gateway without a battery for its clock.
func runBoot(t *testing.T, storage store.Store, clockOffset, uptime time.Duration) (isActive bool) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(clockOffset)
		state, err := LoadState(storage)
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), uptime)
		defer cancel()
		_ = state.LimitLifetime(ctx, func(ctx context.Context) error { // returns the timeout
			requireNoError(t, state.Begin(1, keyshare.Seed{1}, testLifetime))
			<-ctx.Done()
			return ctx.Err()
		})
		isActive = state.IsActive(1)
	})
	return isActive
}

func TestLifetimeEndsAlthoughTheClockStepsBack(t *testing.T) {
	t.Run("by a year", func(t *testing.T) {
		storage := new(store.Memory)
		if !runBoot(t, storage, 365*24*time.Hour, time.Minute) || runBoot(t, storage, 0, time.Second) {
			t.Error("expected the secrets to exist before the reboot, and not after it")
		}
	})
	t.Run("by a minute", func(t *testing.T) {
		storage := new(store.Memory)
		if !runBoot(t, storage, time.Minute, time.Second) || !runBoot(t, storage, 0, time.Hour) || runBoot(t, storage, time.Hour, time.Hour) {
			t.Error("expected the secrets to exist after one hour, and not after two")
		}
	})
	for _, uptime := range []time.Duration{time.Second, 3 * time.Minute, 10 * time.Minute, 119 * time.Minute} {
		t.Run("at every boot after "+uptime.String(), func(t *testing.T) {
			storage := new(store.Memory)
			for bootCount := 1; runBoot(t, storage, 0, uptime); bootCount++ {
				if bootCount > checkCount || time.Duration(bootCount)*uptime > testLifetime {
					t.Fatalf("the secrets exist after %d boots", bootCount)
				}
			}
		})
	}
}

func TestAgeFollowsTheFasterClock(t *testing.T) {
	start := time.Unix(1_700_000_000, 0)
	for _, test := range []struct{ monotonic, wall, expected time.Duration }{
		{time.Minute, time.Minute, time.Minute},
		{time.Minute, 0, time.Minute},
		{time.Minute, time.Hour, time.Hour},
		{time.Minute, -time.Hour, time.Hour},
		{time.Minute, math.MinInt64, testLifetime},
	} {
		record := ageRecord{lifetime: testLifetime, checkUnixNano: start.UnixNano()}
		if record.advance(test.monotonic, start.Add(test.wall)); record.age != test.expected {
			t.Errorf("the clocks advance by %v and %v, and the age is %v; expected %v", test.monotonic, test.wall, record.age, test.expected)
		}
	}
}

func TestSecretsOfUnknownAgeAreErased(t *testing.T) {
	damaged := new(store.Memory)
	runBoot(t, damaged, 0, time.Second)
	requireNoError(t, damaged.Save(ageName, []byte{1}))
	for name, storage := range map[string]store.Store{"damaged": damaged, "released": store.Directory(releasedtest.Second.CopyDirectory(t, "meter"))} {
		state, err := LoadState(storage)
		if err != nil || state.isErased {
			t.Fatalf("%s state: isErased is %v with error %v, expected secrets", name, state.isErased, err)
		}
		requireNoError(t, state.EraseIfExpired())
		if state, err = LoadState(storage); err != nil || *state.seed != (keyshare.Seed{}) || len(state.keyShare) > 0 {
			t.Errorf("%s state: the secrets remain, with error %v", name, err)
		}
	}
}
