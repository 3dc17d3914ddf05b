package meter_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/tests/releasedtest"
)

// Every machine is replaced twice, in the time that a meter may sleep plus a margin.
func TestMeterThatRefusesATaskFollowsItsLeases(t *testing.T) {
	for name, test := range map[string]struct {
		isOverloaded bool
		maxDelay     time.Duration
	}{"held": {false, time.Minute}, "overloaded server": {true, protocol.MaxIdleDelay + time.Minute}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var lastAddress atomic.Value
				f := startIdleFixture(t, idleOptions{isEnrolledForNextTask: true, isOverloaded: test.isOverloaded, onDial: func(address string) { lastAddress.Store(address) }})
				time.Sleep(5 * day)
				for _, domain := range []string{"second.example", "third.example"} {
					f.replaceMachines(domain)
					time.Sleep(test.maxDelay)
					if directory, _ := f.publisher.GetDirective(); !slices.Contains(slices.Concat(directory.Announcement.Directory.Shards...), lastAddress.Load().(string)) {
						t.Fatalf("the meter last dialed %s, expected a shard's replica in %s", lastAddress.Load(), domain)
					}
				}
			})
		})
	}
}

// replaceMachines publishes a lease and a directory whose addresses are all in domain.
func (f *idleFixture) replaceMachines(domain string) {
	f.domain = domain
	f.revocations.Sequence++
	f.roundIndex++
	f.publishPhase(1, protocol.PhaseIdle)
}

func TestLeaseOfARefusedTaskSurvivesARestartAndNeverMovesBackward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIdleFixture(t, idleOptions{isEnrolledForNextTask: true})
		config := f.config
		config.Store = new(store.Memory)
		var addresses []string
		config.Network.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			addresses = append(addresses, address)
			return f.Dial(ctx, address)
		}
		// restartMeter returns the first address that the meter dials.
		restartMeter := func() string {
			addresses = nil
			m, err := meter.New(config)
			releasedtest.Check(t, err)
			if _, err := m.Participate(t.Context()); err == nil || errors.Is(err, context.Canceled) {
				t.Fatalf("error is %v, expected a refusal of the task", err)
			}
			return addresses[0]
		}
		f.replaceMachines("second.example")
		restartMeter()
		if address := restartMeter(); !hasDomain(address, "second.example") {
			t.Errorf("the restarted meter dialed %s, expected an address of the refused task's lease", address)
		}
		f.domain, f.revocations.Sequence = "retired.example", 0
		f.roundIndex++
		f.publishPhase(1, protocol.PhaseIdle)
		restartMeter()
		if address := restartMeter(); hasDomain(address, "retired.example") {
			t.Errorf("the meter dialed %s, which only an older lease allows", address)
		}
	})
}

func hasDomain(address, domain string) bool { return strings.HasSuffix(address, "."+domain+":7400") }
