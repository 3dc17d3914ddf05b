package httpapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestMeterThatClosesItsConnectionIsNotSleeping(t *testing.T) {
	const pauseTime = 10 * time.Second
	for name, test := range map[string]struct {
		closeTime     time.Duration
		expectedCount int
	}{
		"a restart before the pause ends": {pauseTime - 3*time.Second, 0},
		"a close after the answer":        {pauseTime + time.Second, 0},
		"a silent connection":             {time.Minute, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startTestServer(t, 100)
				s.publishPhase(protocol.PhaseIdle)
				s.updatePublication(func(p *publication) {
					p.nextRound.NextRoundSchedule = control.NextRoundSchedule{Round: testRound, IsPaused: true}
				})
				time.AfterFunc(pauseTime, func() {
					s.updatePublication(func(p *publication) { p.nextRound.NextRoundSchedule = control.NextRoundSchedule{} })
				})
				ctx, cancel := context.WithTimeout(t.Context(), test.closeTime)
				defer synctest.Wait()
				defer cancel()
				session, request := s.newSession(t, nil), roundRequest
				request.IdleSince = time.Now().Add(-time.Hour)
				go func() {
					defer session.Close()
					_, _ = session.Try(ctx, request) // canceled or deferred
					<-ctx.Done()
				}()
				time.Sleep(pauseTime + 2*time.Second)
				if count := s.getStatus().SleepingCount; count != test.expectedCount {
					t.Errorf("%d meters count as sleeping, expected %d", count, test.expectedCount)
				}
			})
		})
	}
}
