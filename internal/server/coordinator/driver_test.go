package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

// panickingLog is the log of a leader that is no voter yet, so that only the driver calls Barrier.
type panickingLog struct{ machine.Log }

func (panickingLog) Barrier(context.Context) error { panic("seeded fault of the driver") }

func (panickingLog) GetStatus() (status replica.Status) {
	status.Serving, status.IsLeader = true, true
	return status
}

func TestPanicOfTheDriverWaitsForNoOtherTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewService(identity.PublicKey{}, nil, slog.New(slog.DiscardHandler))
		s.Attach(panickingLog{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		defer func() {
			if cause := recover(); cause == nil || ctx.Err() != nil {
				t.Errorf("Run ended with the panic %v and the context's error %v, expected the panic at once", cause, ctx.Err())
			}
		}()
		s.Run(ctx)
	})
}
