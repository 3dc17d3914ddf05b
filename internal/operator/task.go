package operator

import (
	"context"
	"fmt"
	"sync"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

const forceKeyringHint = "--force-keyring applies the task's revocations of certificates and receipt keys anyway"

// PublishOptions overrides the safeguards of [Client.PublishTask].
type PublishOptions struct {
	// ForcesKeyring distributes the keyring even if the task is not committed.
	ForcesKeyring bool
	// AllowsNoWeather restores a backup whose groups need weather that neither it nor the cluster has.
	AllowsNoWeather bool
}

// PublishTask commits change, and only then distributes its keyring, which cannot be withdrawn. A breached leader can
// refuse that commit to prevent its own revocation, so with options.ForcesKeyring the keyring comes first.
// It calls warn for each problem that does not keep the task from taking effect.
func (c *Client) PublishTask(ctx context.Context, change *control.TaskChange, options PublishOptions, warn func(subject string, problem error)) error {
	keyring := &change.Task.Keyring
	checkChange := sync.OnceValue(func() error {
		if err := c.checkSigningTime(ctx, &change.Task, warn); err != nil || change.Backup == nil || options.AllowsNoWeather {
			return err
		}
		return c.checkRestoredWeather(ctx, change.Backup)
	})
	commitChange := func() error {
		if err := checkChange(); err != nil {
			return err
		}
		return c.commitTask(ctx, change)
	}
	isNew, err := c.adoptKeyring(keyring)
	switch {
	case err != nil:
		return err
	case keyring.Sequence == 0:
		return commitChange()
	case options.ForcesKeyring:
		err = c.checkReplicaTasks(ctx, &change.Task)
	default:
		if err = commitChange(); protocol.IsFinal(err) {
			err = fmt.Errorf("%w; nothing was changed (%s)", err, forceKeyringHint)
		} else if err != nil {
			err = fmt.Errorf("the coordinator has not confirmed the task (%s): %w", forceKeyringHint, err)
		}
	}
	if err != nil {
		return err
	}
	if isNew {
		if err := c.saveTrust(); err != nil {
			warn(c.settings.TrustPath, fmt.Errorf("replace it with the authority's, or it still trusts revoked servers: %w", err))
		}
	}
	// The trust file may have come from the authority, so isNew does not show which keyring the replicas have.
	if err = c.distributeKeyring(ctx, keyring, warn); err == nil {
		err = commitChange() // a leader that is now revoked may have confirmed the first commit and discarded it
	}
	if err != nil && (options.ForcesKeyring || !protocol.IsFinal(err) || !c.hasAcceptedTask(ctx, &change.Task)) {
		return fmt.Errorf("%w; keyring %d was already sent to the replicas, and stays in effect", err, keyring.Sequence)
	}
	return nil
}

// commitTask queues change, unless [Client.checkPublications] refuses it.
func (c *Client) commitTask(ctx context.Context, change *control.TaskChange) error {
	return c.CallCoordinator(ctx, func(coordinator control.Group) error {
		if err := c.checkPublications(ctx, coordinator, change); err != nil {
			return err
		}
		return coordinator.ChangeTask(ctx, change)
	})
}

// GetNewestTask returns the coordinator's queued task, or else its published one. It verifies no signature.
func (c *Client) GetNewestTask(ctx context.Context) (task *policy.Task, err error) {
	err = c.CallCoordinator(ctx, func(coordinator control.Group) error {
		task, err = coordinator.GetNewestTask(ctx)
		return err
	})
	return task, err
}

// hasAcceptedTask reports whether the coordinator's newest task equals task or descends from it.
func (c *Client) hasAcceptedTask(ctx context.Context, task *policy.Task) bool {
	newest, err := c.GetNewestTask(ctx)
	return err == nil && protocol.CheckTaskPublication(task, newest) == nil
}

// checkReplicaTasks returns an error if a replica of the coordinator shows a signed task that task cannot follow.
// It asks all of them at once, and waits no longer than for the confirmation of a keyring.
func (c *Client) checkReplicaTasks(ctx context.Context, task *policy.Task) error {
	ctx, cancel := context.WithTimeout(ctx, computeKeyringTimeout(ctx))
	defer cancel()
	answers := make(chan *policy.Task, len(c.settings.CoordinatorAddresses))
	for _, address := range c.settings.CoordinatorAddresses {
		go func() {
			var newest *policy.Task
			err := control.Retry(ctx, func() (err error) {
				newest, err = c.control.NewGroup(address).GetNewestTask(ctx)
				return err
			})
			if err != nil || newest.Verify(c.Trust.GetKey()) != nil {
				newest = nil
			}
			answers <- newest
		}()
	}
	for range c.settings.CoordinatorAddresses {
		if newest := <-answers; newest != nil {
			return protocol.CheckTaskPublication(newest, task)
		}
	}
	return nil
}
