package control_test

import (
	"context"
	"errors"
	"testing"

	"blindcohort/internal/protocol/control"
)

func TestRetryReportsTheFailureBeforeAnInterruptedCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	refusal, callCount := errors.New("bad certificate"), 0
	err := control.Retry(ctx, func() error {
		if callCount++; callCount == 1 {
			return refusal
		}
		cancel()
		return ctx.Err()
	})
	if !errors.Is(err, refusal) || !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected the refusal and the cancellation", err)
	}
}
