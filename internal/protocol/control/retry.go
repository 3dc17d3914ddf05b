package control

import (
	"context"
	"fmt"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
)

const retryInterval = 25 * time.Millisecond

// Retry repeats call until it succeeds, a server's refusal is final, or ctx is done.
func Retry(ctx context.Context, call func() error) error {
	var failure error
	for {
		err := call()
		if err == nil || protocol.IsFinal(err) {
			return err
		}
		if failure == nil || ctx.Err() == nil { // a call that ctx has interrupted would hide the cause of the earlier ones
			failure = err
		}
		if cause := ctxtime.Sleep(ctx, retryInterval); cause != nil {
			return fmt.Errorf("%w: %w", cause, failure)
		}
	}
}
