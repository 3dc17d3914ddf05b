package localcluster

import (
	"context"
	"fmt"
	"path/filepath"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// Operator calls a local cluster with its operator certificate.
type Operator struct {
	control.Group // the coordinator
	Client        *control.Client
	Trust         *identity.Trust
	layout        *Layout
}

// NewOperator returns the cluster's operator.
func (l *Layout) NewOperator() (*Operator, error) {
	trust, err := identity.LoadTrust(filepath.Join(l.Directory, TrustFileName))
	if err != nil {
		return nil, err
	}
	node, err := identity.LoadNode(filepath.Join(l.Directory, OperatorFileName), trust)
	if err != nil {
		return nil, err
	}
	client := control.NewClient(node.NewPeerClientTLS(), control.DialTCP)
	return &Operator{client.NewGroup(ListPeerAddresses(l.Groups[0])...), client, trust, l}, nil
}

// Configure waits for the running servers, pauses training, and registers the shards, the schedule
// and the task. It returns when the first bundle is published and every group is available. A change
// without initial weights gets those of the built-in forecaster.
func (o *Operator) Configure(ctx context.Context, schedule control.Schedule, change *control.TaskChange) error {
	if taskPolicy := &change.Task.Policy; change.InitialWeights == nil {
		var err error
		if change.InitialWeights, err = models.DrawInitialWeights(taskPolicy.Recipe.Model, taskPolicy.Seed); err != nil {
			return err
		}
	}
	steps := []func() error{
		func() error { return o.AllowRounds(ctx, 0) },
		func() error { return o.SetSchedule(ctx, schedule) },
		func() error { return o.AddShards(ctx) },
		func() error { return o.ChangeTask(ctx, change) },
	}
	for _, step := range steps {
		if err := control.Retry(ctx, step); err != nil {
			return err
		}
	}
	_, err := o.WaitForStatus(ctx, func(status *control.Status) bool {
		return status.Round.GetSequence() == change.Task.Policy.Sequence && HasCaughtUp(status)
	})
	return err
}

// AddShards registers the layout's shards. Repeating it is harmless.
func (o *Operator) AddShards(ctx context.Context) error {
	for _, group := range o.layout.Groups[1:] {
		if err := o.AddShard(ctx, ListPeerAddresses(group)...); err != nil {
			return err
		}
	}
	return nil
}

// FindOpenedRound returns the open round, or else the last finished one, if its ID is at least minRound. The ID
// of a round is known only once it has opened, because the coordinator may renumber an idle version.
func FindOpenedRound(status *control.Status, minRound protocol.RoundID) (round protocol.RoundID, isFound bool) {
	switch {
	case status.Phase != protocol.PhaseIdle.String():
		return status.Round, status.Round >= minRound
	case len(status.History) > 0:
		return status.History[0].Round, status.History[0].Round >= minRound
	}
	return 0, false
}

// HasCaughtUp reports whether every replica is serving and knows the current round.
func HasCaughtUp(status *control.Status) bool {
	for _, group := range status.Groups {
		for _, member := range group.Replicas {
			if !group.IsAvailable || !member.IsServing || member.Round != status.Round {
				return false
			}
		}
	}
	return true
}

// WaitForStatus polls the status, with the last finished round, until isReady accepts it.
func (o *Operator) WaitForStatus(ctx context.Context, isReady func(*control.Status) bool) (status *control.Status, err error) {
	err = control.Retry(ctx, func() error {
		if status, err = o.GetStatus(ctx, 1); err != nil || isReady(status) {
			return err
		}
		return fmt.Errorf("round %v is in phase %s, waiting for %s", status.Round, status.Phase, status.WaitingFor)
	})
	return status, err
}
