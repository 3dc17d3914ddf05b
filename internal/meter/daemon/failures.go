package daemon

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/client"
)

// newFailureLogger returns an interceptor that logs failed attempts, at most one per half minute. The
// meter retries them without end, and would otherwise seem to hang.
func newFailureLogger(logger *slog.Logger) func(context.Context, *client.Request, client.Sender) (client.Response, error) {
	throttle := &rate.Sometimes{Interval: 30 * time.Second}
	return func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
		response, err := send(ctx, request)
		if ctx.Err() == nil && (err != nil || response.Status >= http.StatusInternalServerError) {
			cause := strings.TrimSpace(string(response.Body))
			if err != nil {
				cause = err.Error()
			}
			throttle.Do(func() { logger.Warn("request failed; retrying", "address", request.Address, "cause", cause) })
		}
		return response, err
	}
}
