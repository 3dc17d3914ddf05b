package meter_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

type observedConn struct {
	net.Conn
	onClose func()
}

func (c observedConn) Close() error {
	c.onClose()
	return c.Conn.Close()
}

// Virtual time does not show the duration of a search. The meter therefore gets another VRF key when it closes its connection, and
// its next dial shows which key it has searched with.
func TestConnectionClosesBeforeTheSearchForTheNextDraw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 5 * time.Minute
		time.Sleep(time.Hour + interval/2)
		f := startIdleFixture(t, idleOptions{editPolicy: func(p *policy.Policy) {
			p.SampleFraction, p.SampledKeyBound, p.DrawInterval = 0.04, p.StolenKeyBound, interval
		}})
		config, taskPolicy := f.config, &f.task.Policy
		currentDraw := taskPolicy.GetDrawAt(time.Now())
		findKeys := func(firstSampledDraw uint32) *identity.MeterKeys {
			for index := 0; ; index++ {
				keys, draw := identity.NewMeterKeys([32]byte{1, byte(index), byte(index >> 8)}), currentDraw
				for draw <= firstSampledDraw && !taskPolicy.IsInSample(&config.Credential, keys.VRF.Evaluate(taskPolicy.HashDraw(draw))) {
					draw++
				}
				if draw == firstSampledDraw {
					return keys
				}
			}
		}
		laterKeys := findKeys(currentDraw + 5)
		config.Keys, config.Store = findKeys(currentDraw+2), new(store.Memory)
		config.Credential = f.issuer.Enroll(8, config.Keys.GetPublicKeys(), false)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		isWaiting := false
		config.OnWait = func() { isWaiting = true }
		config.Network.Dial = func(dialContext context.Context, address string) (net.Conn, error) {
			if config.Keys.VRF == laterKeys.VRF {
				cancel()
				return nil, context.Canceled
			}
			conn, err := f.Dial(dialContext, address)
			return observedConn{conn, func() {
				if isWaiting {
					config.Keys.VRF = laterKeys.VRF
				}
			}}, err
		}
		m, err := meter.New(config)
		releasedtest.Check(t, err)
		_, _ = m.Participate(ctx) // fails with ctx
		if draw := taskPolicy.GetDrawAt(time.Now().Add(time.Minute)); draw != currentDraw+5 {
			t.Errorf("the meter has woken for the draw %d after the current one, expected 5", draw-currentDraw)
		}
	})
}
