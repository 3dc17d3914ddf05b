package control

import (
	"context"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

// RouteNewestTask is a route of the coordinator for operators.
const RouteNewestTask protocol.Route = "GET /newest-task"

// GetNewestTask returns the queued task, or else the published one.
func (g Group) GetNewestTask(ctx context.Context) (*policy.Task, error) {
	return fetch[policy.Task](ctx, g, RouteNewestTask)
}
