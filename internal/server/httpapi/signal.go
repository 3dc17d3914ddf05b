package httpapi

import (
	"net/http"
	"sync"
	"time"

	"blindcohort/internal/protocol"
)

// InviteBody tells a client that withholds its body to send it.
func (c *Call) InviteBody() { c.writer.WriteHeader(http.StatusContinue) }

// SignalDuring calls work, which must not use the call, and sends the client an interim response every
// [protocol.SignalInterval] until it returns.
func (c *Call) SignalDuring(work func() error) error {
	var (
		mutex  sync.Mutex
		isDone bool
		timer  *time.Timer
	)
	mutex.Lock()
	timer = time.AfterFunc(protocol.SignalInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !isDone {
			c.writer.WriteHeader(http.StatusProcessing)
			timer.Reset(protocol.SignalInterval)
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
