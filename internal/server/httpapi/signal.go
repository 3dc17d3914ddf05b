package httpapi

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// InviteBody tells a client that withholds its body to send it.
func (c *Call) InviteBody() { c.writer.WriteHeader(http.StatusContinue) }

// SignalReads sends an interim response now, and at most one per interval while the body arrives. A proxy's buffers cannot hide these.
func (c *Call) SignalReads(interval time.Duration) {
	c.readSignalInterval = interval
	c.signalRead()
}

func (c *Call) signalRead() {
	if c.readSignalInterval > 0 && time.Since(c.signalTime) >= c.readSignalInterval {
		c.writer.WriteHeader(http.StatusProcessing)
		c.signalTime = time.Now()
	}
}

// SignalDuring calls work, which must use neither the body nor the response, and sends the client an interim response every
// interval until it returns. Consecutive calls share one schedule.
func (c *Call) SignalDuring(interval time.Duration, work func() error) error {
	var (
		mutex  sync.Mutex
		isDone bool
		timer  *time.Timer
	)
	mutex.Lock()
	c.signalTime = cmp.Or(c.signalTime, time.Now())
	timer = time.AfterFunc(time.Until(c.signalTime.Add(interval)), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !isDone {
			c.writer.WriteHeader(http.StatusProcessing)
			c.signalTime = time.Now()
			timer.Reset(interval)
		}
	})
	mutex.Unlock()
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		isDone = true
		timer.Stop()
	}()
	return work()
}
