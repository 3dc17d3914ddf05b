package meter

import "context"

// getIdleHandler returns a function that calls [Config.OnIdle] unless another role is running, or nil if
// there is nothing to call.
func (m *Meter) getIdleHandler() func(context.Context) {
	if m.config.OnIdle == nil {
		return nil
	}
	return func(ctx context.Context) {
		if !m.isHoldingKey.Load() {
			m.config.OnIdle(ctx)
		}
	}
}
