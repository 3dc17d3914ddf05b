package meter_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// measureFirstDial returns the delay from a start with config until the first connection attempt.
func measureFirstDial(t *testing.T, config meter.Config) (delay time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	start := time.Now()
	config.Network.Dial = func(context.Context, string) (net.Conn, error) {
		delay = time.Since(start)
		cancel()
		return nil, context.Canceled
	}
	m, err := meter.New(config)
	if err == nil {
		_, err = m.Participate(ctx)
	}
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the meter has ended with %v, expected a cancellation", err)
	}
	return delay
}

func TestMetersThatStartTogetherSpreadTheirFirstConnections(t *testing.T) {
	const meterCount = 200
	for name, sampleFraction := range map[string]float64{"whole fleet": 0, "sampled": 0.04} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Hour) // after the task's start
			f := startIdleFixture(t, idleOptions{editPolicy: func(p *policy.Policy) {
				if sampleFraction > 0 {
					p.SampleFraction, p.SampledKeyBound, p.DrawInterval = sampleFraction, p.StolenKeyBound, 5*time.Minute
				}
			}})
			time.Sleep(time.Minute) // far from the ends of a draw's interval
			taskPolicy, config := &f.task.Policy, f.config
			config.Store, config.Cache = new(store.Memory), meter.NewCache()
			if delay := measureFirstDial(t, config); delay != 0 {
				t.Errorf("%s: a meter without a task dials after %v, expected at once", name, delay)
			}
			var meters sync.WaitGroup
			delays, spread := make([]time.Duration, meterCount), taskPolicy.ComputeFleetSpread(1)
			for index := range delays {
				config.Store, config.Keys = new(store.Memory), identity.NewMeterKeys([32]byte{byte(index)})
				config.Credential = f.issuer.Enroll(identity.MeterID(index), config.Keys.GetPublicKeys(), false)
				m, err := meter.New(config)
				releasedtest.Check(t, err)
				releasedtest.Check(t, m.InstallTask(wire.Marshal(f.task), new(protocol.Directory)))
				config := config
				meters.Go(func() {
					delays[index] = measureFirstDial(t, config)
					isSampled := sampleFraction > 0 && taskPolicy.IsInSample(&config.Credential, config.Keys.VRF.Evaluate(taskPolicy.HashDraw(taskPolicy.GetDrawAt(time.Now()))))
					if limit := taskPolicy.ComputeRosterSpread(1); isSampled && delays[index] > limit {
						t.Errorf("a meter of the current sample dials after %v, expected at most %v", delays[index], limit)
					}
				})
			}
			meters.Wait()
			if slices.Sort(delays); delays[meterCount/10] > spread/2 || delays[meterCount*9/10] < spread/2 || slices.Max(delays) > spread {
				t.Errorf("%s: the delays are %v, expected a uniform distribution below %v", name, delays, spread)
			}
		})
	}
}

func TestMeterWithoutATaskDialsAfterADelayByItsID(t *testing.T) {
	for meterID, expected := range map[identity.MeterID]time.Duration{23_999: 0, 24_000: 2 * time.Second, 600_000: 50 * time.Second, 24_120_000: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := startIdleFixture(t, idleOptions{})
			config := f.config
			config.Store, config.Credential = new(store.Memory), f.issuer.Enroll(meterID, config.Keys.GetPublicKeys(), false)
			if delay := measureFirstDial(t, config); delay != expected {
				t.Errorf("meter %d dials after %v, expected %v", meterID, delay, expected)
			}
			m, err := meter.New(config)
			releasedtest.Check(t, err)
			releasedtest.Check(t, m.InstallTask(wire.Marshal(f.task), new(protocol.Directory)))
			if delay, spread := measureFirstDial(t, config), f.task.Policy.ComputeFleetSpread(1); delay > spread {
				t.Errorf("meter %d with a task dials after %v, expected at most the spread of %v", meterID, delay, spread)
			}
		})
	}
}

// No connection attempt is answered, and the coordinator shares the shard's network. Linux repeats a SYN after a second.
func TestLargeFleetAsksTheCoordinatorForAMovedShardWithOneSYN(t *testing.T) {
	for rosterSize, isLarge := range map[int]bool{40_000: false, 90_000: true} {
		synctest.Test(t, func(t *testing.T) {
			f := startIdleFixture(t, idleOptions{editPolicy: func(p *policy.Policy) { p.MinRosterSize, p.MaxRosterSize = rosterSize, 96_000 }})
			config, addresses := f.config, f.task.Lease.Addresses
			directory := &protocol.Directory{Coordinator: addresses[:3], Shards: [][]string{addresses[3:6]}}
			config.Store, config.Servers = new(store.Memory), directory.Shards[0]
			var probeCount, longProbeCount int
			config.Network.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				start := time.Now()
				if <-ctx.Done(); slices.Contains(directory.Coordinator, address) {
					if probeCount++; time.Since(start) >= time.Second {
						longProbeCount++
					}
				}
				return nil, ctx.Err()
			}
			m, err := meter.New(config)
			releasedtest.Check(t, err)
			releasedtest.Check(t, m.InstallTask(wire.Marshal(f.task), directory))
			ctx, cancel := context.WithTimeout(t.Context(), 9*time.Minute)
			defer cancel()
			_, _ = m.Participate(ctx) // ends with ctx
			if probeCount == 0 || isLarge != (longProbeCount == 0) || isLarge && probeCount > 4 {
				t.Errorf("with a roster of %d, the meter dials the coordinator %d times, of which %d repeat their SYN", rosterSize, probeCount, longProbeCount)
			}
		})
	}
}
