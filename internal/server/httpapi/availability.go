package httpapi

import "context"

// LimitToAvailability returns a context that also ends when the replica stops serving. A handler waits
// under it for a change of the replica's state, which may then happen everywhere else.
func (c *Call) LimitToAvailability(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.availability, cancel)
	return ctx, func() { stop(); cancel() }
}
