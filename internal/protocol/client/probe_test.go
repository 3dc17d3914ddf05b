package client

import (
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// probedConn records when keep-alive probes are turned on or off.
type probedConn struct {
	net.Conn
	start       time.Time
	switchTimes []time.Duration
	isProbing   bool
}

func (c *probedConn) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	c.switchTimes, c.isProbing = append(c.switchTimes, time.Since(c.start)), config.Enable
	return nil
}

func TestOnlyALateAnswerIsProbed(t *testing.T) {
	const timeout = 4 * time.Second
	for answerTime, expectedTimes := range map[time.Duration][]time.Duration{
		time.Second / 2: nil,
		2 * time.Second: {time.Second, 2 * time.Second},
		time.Minute:     {time.Second, timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer func() { _ = far.Close() }()
			conn := &probedConn{Conn: near, start: time.Now()}
			defer time.AfterFunc(answerTime, func() { _, _ = far.Write([]byte{0}) }).Stop()
			s := &socket{Conn: conn, timeout: timeout, probeDelay: time.Second}
			_, err := s.Read(make([]byte, 1))
			if os.IsTimeout(err) != (answerTime > timeout) {
				t.Errorf("answer after %v: error is %v", answerTime, err)
			}
			_, _ = s.Read(make([]byte, 1)) // of the rest of the answer
			if !slices.Equal(conn.switchTimes, expectedTimes) || conn.isProbing {
				t.Errorf("answer after %v: probes were switched at %v and isProbing is %v, expected %v and false", answerTime, conn.switchTimes, conn.isProbing, expectedTimes)
			}
		})
	}
}
