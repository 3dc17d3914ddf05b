package httpapi

import (
	"net/http"
	"sync"
	"time"
)

// InviteBody tells a client that withholds its body to send it.
func (c *Call) InviteBody() { c.writer.WriteHeader(http.StatusContinue) }

// SignalDuring calls work, which must not use the call, and sends the client an interim response every
// interval until it returns.
func (c *Call) SignalDuring(interval time.Duration, work func() error) error {
	var (
		mutex  sync.Mutex
		isDone bool
		timer  *time.Timer
	)
	mutex.Lock()
	timer = time.AfterFunc(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !isDone {
			c.writer.WriteHeader(http.StatusProcessing)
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
