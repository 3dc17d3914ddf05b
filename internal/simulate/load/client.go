package load

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"sync"
	"time"

	"blindcohort/internal/protocol"
)

// serviceName carries the version of the messages, which are encoded by package gob.
const serviceName = "LoadV4"

// Client controls one load process. It is safe for concurrent use.
type Client struct {
	rpc *rpc.Client

	mutex    sync.Mutex
	openTime time.Time
	// openDelay is how long after openTime the process started its clock. Machines share no clock, so each poll gives an upper bound.
	openDelay time.Duration
}

// NewClient returns a client of the process that serves stream.
func NewClient(stream io.ReadWriteCloser) *Client { return &Client{rpc: rpc.NewClient(stream)} }

// Close closes the stream, which makes the process exit.
func (c *Client) Close() error { return c.rpc.Close() }

func call[Reply any](ctx context.Context, c *Client, method string, argument any) (*Reply, error) {
	reply := new(Reply)
	select {
	case done := <-c.rpc.Go(serviceName+"."+method, argument, reply, nil).Done:
		if done.Error != nil {
			return nil, fmt.Errorf("load process: %s: %w", method, done.Error)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *Client) send(ctx context.Context, method string, argument any) error {
	_, err := call[struct{}](ctx, c, method, argument)
	return err
}

// Configure gives the process its scenario. It must be the first call.
func (c *Client) Configure(ctx context.Context, setup Setup) error {
	return c.send(ctx, "Configure", setup)
}

// PrepareRound enrolls the meters of a round that are online for the first time.
func (c *Client) PrepareRound(ctx context.Context, plan RoundPlan) error {
	return c.send(ctx, "PrepareRound", plan)
}

// OpenRound starts the clock of the meters' arrivals in the round that has opened under id.
// The times in the round's result count from openTime, however late the process gets the call.
func (c *Client) OpenRound(ctx context.Context, id protocol.RoundID, openTime time.Time) error {
	err := c.send(ctx, "OpenRound", id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openTime, c.openDelay = openTime, time.Since(openTime)
	return err
}

// PollProgress releases the meters of the previous poll's events. It returns at the next event, or
// after a few milliseconds. Calls must not overlap.
func (c *Client) PollProgress(ctx context.Context) (*Progress, error) {
	progress, err := call[Progress](ctx, c, "PollProgress", struct{}{})
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openDelay = min(c.openDelay, time.Since(c.openTime)-progress.Elapsed)
	return progress, nil
}

// ReleaseUploads starts each held upload at a uniform time within spread. Call it once per round.
func (c *Client) ReleaseUploads(ctx context.Context, spread time.Duration) error {
	return c.send(ctx, "ReleaseUploads", spread)
}

// ReleaseDeals lets honest key holders deal in a round with bad dealers. Call it once per round.
func (c *Client) ReleaseDeals(ctx context.Context) error {
	return c.send(ctx, "ReleaseDeals", struct{}{})
}

// MarkClose tells the process that uploads have stopped. Only the first call of a round has an effect.
func (c *Client) MarkClose(ctx context.Context) error { return c.send(ctx, "MarkClose", struct{}{}) }

// StartFault returns once the fault is in effect.
func (c *Client) StartFault(ctx context.Context, fault Fault) error {
	return c.send(ctx, "StartFault", fault)
}

// EndFault lifts the fault with the given index.
func (c *Client) EndFault(ctx context.Context, index int) error {
	return c.send(ctx, "EndFault", index)
}

// FinishRound stops the meters, lets those with an unresolved upload ask for their receipts, and
// returns the result. The round must have ended.
func (c *Client) FinishRound(ctx context.Context) (*RoundResult, error) {
	result, err := call[RoundResult](ctx, c, "FinishRound", struct{}{})
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range result.Meters {
		result.Meters[index].shiftTimes(c.openDelay)
	}
	return result, nil
}

// Shutdown completes the process's part of the history.
func (c *Client) Shutdown(ctx context.Context) error { return c.send(ctx, "Shutdown", struct{}{}) }
