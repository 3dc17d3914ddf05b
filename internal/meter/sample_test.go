package meter_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

func TestMeterIsAwakeOnlyForItsSamples(t *testing.T) {
	const interval, drawCount = 5 * time.Minute, 300
	for _, serverOffset := range []time.Duration{0, 20 * time.Minute, -20 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var (
				mutex                sync.Mutex
				shardConnectionCount int
				bundleTime           time.Time
			)
			time.Sleep(time.Hour) // after the task's start, by every clock
			f := startIdleFixture(t, idleOptions{
				serverOffset: serverOffset,
				editPolicy: func(p *policy.Policy) {
					p.SampleFraction, p.SampledKeyBound, p.DrawInterval = 0.04, p.StolenKeyBound, interval
				},
				onRequest: func(request *http.Request) {
					mutex.Lock()
					defer mutex.Unlock()
					if strings.Contains(request.URL.Path, "/bundle/") {
						bundleTime = time.Now()
					}
				},
				onDial: func(address string) {
					mutex.Lock()
					defer mutex.Unlock()
					if !strings.HasPrefix(address, "shard-0-") { // the fixture's coordinator
						shardConnectionCount++
					}
				},
			})
			taskPolicy := &f.task.Policy
			isSampled := func(draw uint32) bool {
				return taskPolicy.IsInSample(&f.config.Credential, f.config.Keys.VRF.Evaluate(taskPolicy.HashDraw(draw)))
			}
			firstDraw, sampledCount := taskPolicy.GetDrawAt(time.Now().Add(serverOffset))+1, 0
			for draw := firstDraw; draw < firstDraw+drawCount; draw++ {
				time.Sleep(time.Until(taskPolicy.GetDrawTime(draw).Add(-serverOffset)))
				mutex.Lock()
				shardConnectionCount = 0
				mutex.Unlock()
				f.publishPhase(1, protocol.PhaseCheckIn)
				time.Sleep(time.Second)
				if hasCheckedIn := len(f.checkedIn) > 0; hasCheckedIn != isSampled(draw) {
					t.Fatalf("offset %v, draw %d: the meter has checked in: %t, expected the opposite", serverOffset, draw, hasCheckedIn)
				} else if hasCheckedIn {
					<-f.checkedIn
					sampledCount++
				}
				time.Sleep(time.Minute)
				f.publishPhase(1, protocol.PhaseIdle)
				time.Sleep(2 * time.Minute)
				mutex.Lock()
				if !isSampled(draw) && shardConnectionCount > 0 || time.Since(bundleTime) > policy.MaxRefreshDelay {
					t.Errorf("offset %v, draw %d: %d connections to the shard, and the bundle is %v old", serverOffset, draw, shardConnectionCount, time.Since(bundleTime))
				}
				mutex.Unlock()
			}
			if sampledCount == 0 {
				t.Error("no draw has sampled the meter")
			}
		})
	}
}
