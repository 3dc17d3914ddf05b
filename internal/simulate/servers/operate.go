package servers

import (
	"context"
	"fmt"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// ConfigureTask pauses training, abandons any open round, and registers the shards, the schedule and the
// task. It returns when the task's first bundle is published, even if some replicas are down.
func (c *Cluster) ConfigureTask(ctx context.Context, schedule control.Schedule, change *control.TaskChange) error {
	err := c.CallLeader(ctx, func(ctx context.Context, leader control.Group) error {
		if err := leader.AllowRounds(ctx, 0); err != nil {
			return err
		}
		status, err := leader.GetStatus(ctx, 0)
		if err == nil && status.Phase != protocol.PhaseIdle.String() {
			_ = leader.AbandonRound(ctx, status.Round) // the next attempt sees the outcome
			return fmt.Errorf("round %v is still open", status.Round)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := control.Retry(ctx, func() error { return c.Operator.AddShards(ctx) }); err != nil {
		return err
	}
	if err := c.CallLeader(ctx, func(ctx context.Context, leader control.Group) error { return leader.SetSchedule(ctx, schedule) }); err != nil {
		return err
	}
	coordinator := c.Operator.WithNewRequestID() // under another ID, a retry that discards the models would be refused
	if err := control.Retry(ctx, func() error { return coordinator.ChangeTask(ctx, change) }); err != nil {
		return err
	}
	_, err = c.WaitForStatus(ctx, func(status *control.Status) bool { return status.Round.GetSequence() == change.Task.Policy.Sequence })
	return err
}

// OpenRound lets exactly one round open, and returns its ID, which is at least that of the idle version.
func (c *Cluster) OpenRound(ctx context.Context, idleVersion protocol.RoundID) (round protocol.RoundID, err error) {
	if err := c.allowOneRound(ctx, idleVersion); err != nil {
		return 0, err
	}
	return c.pauseAfterOpening(ctx, idleVersion)
}

// OpenMeasurementRound is [Cluster.OpenRound] for the next round of a measurement.
func (c *Cluster) OpenMeasurementRound(ctx context.Context, idleVersion protocol.RoundID, request *control.MeasurementRequest) (protocol.RoundID, error) {
	if err := c.CallLeader(ctx, func(ctx context.Context, leader control.Group) error { return leader.StartMeasurement(ctx, request) }); err != nil {
		return 0, err
	}
	return c.pauseAfterOpening(ctx, idleVersion)
}

func (c *Cluster) pauseAfterOpening(ctx context.Context, idleVersion protocol.RoundID) (round protocol.RoundID, err error) {
	_, err = c.WaitForStatus(ctx, func(status *control.Status) (hasOpened bool) {
		round, hasOpened = localcluster.FindOpenedRound(status, idleVersion)
		return hasOpened
	})
	if err != nil {
		return 0, err
	}
	// Without a pause, a replacement of the committee would open the next round before the loads are prepared for it.
	return round, c.CallLeader(ctx, func(ctx context.Context, leader control.Group) error { return leader.AllowRounds(ctx, 0) })
}

func (c *Cluster) allowOneRound(ctx context.Context, idleVersion protocol.RoundID) error {
	isRetry := false
	return c.CallLeader(ctx, func(ctx context.Context, leader control.Group) error {
		if !isRetry {
			isRetry = true
			return leader.AllowRounds(ctx, 1)
		}
		// The failed attempt may have taken effect. Withdraw it, so that the status stops changing.
		if err := leader.AllowRounds(ctx, 0); err != nil {
			return err
		}
		status, err := leader.GetStatus(ctx, 1)
		if err != nil {
			return err
		}
		if _, hasOpened := localcluster.FindOpenedRound(status, idleVersion); hasOpened {
			return nil
		}
		return leader.AllowRounds(ctx, 1)
	})
}

// FetchTotals returns what the last finished round released.
func (c *Cluster) FetchTotals(ctx context.Context, round protocol.RoundID) (totals control.Totals, err error) {
	err = c.CallLeader(ctx, func(ctx context.Context, leader control.Group) error {
		fetched, err := leader.GetTotals(ctx, round)
		if err != nil {
			// Not wrapped, and so repeated: a replica that is catching up does not know the round yet.
			return fmt.Errorf("fetch the totals: %s", err.Error())
		}
		totals = *fetched
		return nil
	})
	return totals, err
}
