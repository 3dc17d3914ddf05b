package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// GetReport returns the report of the coordinator's leader with only the last finished round, which suits a slow link.
// Whatever the report derives from the history, such as its state and its training summary, needs [Client.GetFullReport].
func (c *Client) GetReport(ctx context.Context) (*overview.Report, error) {
	return c.waitForReport(ctx, 1, func(*overview.Report) error { return nil })
}

// GetFullReport is [Client.GetReport] with [overview.HistoryCount] rounds.
func (c *Client) GetFullReport(ctx context.Context) (*overview.Report, error) {
	return c.waitForReport(ctx, overview.HistoryCount, func(*overview.Report) error { return nil })
}

// waitForReport returns the first report for which check returns nil.
func (c *Client) waitForReport(ctx context.Context, historyCount int, check func(*overview.Report) error) (report *overview.Report, err error) {
	err = control.Retry(ctx, func() error {
		if report, err = overview.FetchWithHistory(ctx, c.control, c.settings.CoordinatorAddresses, historyCount); err != nil {
			c.discoverCoordinator(ctx)
			return err
		}
		report.Warnings = append(report.Warnings, overview.ListOperatorCertificateWarnings(c.node.GetExpiry(), time.Now())...)
		return check(report)
	})
	return report, err
}

// discoverCoordinator adds the members that the known replicas report: the leader may be a replica
// that the settings omit.
func (c *Client) discoverCoordinator(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, known := range c.probeAddresses(ctx, c.settings.CoordinatorAddresses) {
		for _, member := range known.Members {
			if known.Group == control.CoordinatorGroup && !slices.Contains(c.settings.CoordinatorAddresses, member.PeerAddress) {
				c.settings.CoordinatorAddresses = append(c.settings.CoordinatorAddresses, member.PeerAddress)
			}
		}
	}
}

// ProbeReplicas asks every known replica about itself, once. It works without a leader.
func (c *Client) ProbeReplicas(ctx context.Context) []control.MemberStatus {
	return c.probeAddresses(ctx, slices.Concat(c.settings.CoordinatorAddresses, slices.Concat(c.settings.ShardAddresses...)))
}

func (c *Client) probeAddresses(ctx context.Context, addresses []string) []control.MemberStatus {
	members := make([]control.MemberStatus, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			members[index].PeerAddress = address
			if status, err := c.control.NewGroup(address).GetReplicaStatus(ctx); err != nil {
				members[index].Error = err.Error()
			} else {
				members[index].ReplicaStatus = *status
			}
		})
	}
	probes.Wait()
	return members
}

// WaitUntilHealthy returns once every replica of every group says that it is serving. It asks them
// directly, because the coordinator's observation of a replica may predate its restart. It also waits until the
// status shows that, and lists every loss of state that a replica knows of.
func (c *Client) WaitUntilHealthy(ctx context.Context) error {
	healthyTimes := map[string]time.Time{} // since when the probes of each address have succeeded, by the replica's clock
	_, err := c.waitForReport(ctx, 0, func(report *overview.Report) error {
		observations := overview.ListReplicas(report.Status)
		var addresses []string
		for _, member := range observations {
			addresses = append(addresses, member.PeerAddress)
		}
		var failure error
		for _, member := range c.probeAddresses(ctx, addresses) {
			if err := checkReplicaHealth(report, member); err != nil {
				failure = cmp.Or(failure, err)
				delete(healthyTimes, member.PeerAddress)
			} else if since, ok := healthyTimes[member.PeerAddress]; !ok || member.Time.Before(since) {
				healthyTimes[member.PeerAddress] = member.Time
			}
		}
		for _, observed := range observations {
			if failure == nil && (!observed.IsServing || observed.Time.Before(healthyTimes[observed.PeerAddress])) {
				failure = fmt.Errorf("the replica at %s is serving, but the coordinator's leader has not observed that", observed.PeerAddress)
			}
		}
		if failure == nil && len(report.Outages) > 0 {
			return errors.New(report.Outages[0])
		}
		return failure
	})
	return err
}

// checkReplicaHealth returns nil if the next replica may be restarted after member.
func checkReplicaHealth(report *overview.Report, member control.MemberStatus) error {
	if role, cause := overview.DescribeRole(&member); !member.IsServing {
		return fmt.Errorf("the replica at %s is %s: %s", member.PeerAddress, role, cause)
	}
	if member.IsAskingLeader {
		return fmt.Errorf("the replica at %s has not learned from the leader what happened during its restart", member.PeerAddress)
	}
	if report.HasUnrecordedLoss(member) {
		return fmt.Errorf("%s has lost state, which the coordinator has not recorded yet", member.Group)
	}
	return nil
}
