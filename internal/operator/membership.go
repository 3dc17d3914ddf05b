package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/overview"
)

// AddShard registers the running group that has a replica at one of peerAddresses, and returns its
// name. Repeating it is harmless. Unless mayReplace is set, it refuses to displace another group.
func (c *Client) AddShard(ctx context.Context, peerAddresses []string, mayReplace bool) (string, error) {
	var shard *control.ReplicaStatus
	err := control.Retry(ctx, func() (err error) {
		if shard, err = c.control.NewGroup(peerAddresses...).GetReplicaStatus(ctx); err == nil && !shard.IsServing {
			peerAddresses = append(slices.Clone(peerAddresses[1:]), peerAddresses[0]) // only a serving replica knows the members
			return fmt.Errorf("replica %d of %s is not serving: %s", shard.ID, shard.Group, shard.Reason)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	if _, isShard := control.ParseShardGroup(shard.Group); !isShard {
		return "", fmt.Errorf("%s is a replica of the %s, expected one of a shard", peerAddresses[0], shard.Group)
	}
	register := control.Group.AddShard
	if mayReplace {
		register = control.Group.ReplaceShard
	}
	return shard.Group, c.CallCoordinator(ctx, func(coordinator control.Group) error { return register(coordinator, ctx, peerAddresses...) })
}

// ReplaceReplica replaces member oldID of a group, and returns when the replacement has caught up and
// votes. It calls onAccepted if it finds the replacement pending, after which a call with another oldID makes it fail.
func (c *Client) ReplaceReplica(ctx context.Context, groupName string, oldID uint64, replacement replica.Member, onAccepted func()) error {
	report, err := c.GetReport(ctx)
	if err != nil {
		return err
	}
	group := findGroup(report, groupName)
	if group == nil {
		return fmt.Errorf("the cluster has no group %q", groupName)
	}
	var addresses []string
	for _, member := range group.Replicas {
		if member.ID != oldID && member.ID != replacement.ID {
			addresses = append(addresses, member.PeerAddress)
		}
	}
	if err := errors.Join(c.checkLeaseAddresses(ctx, report, group, oldID, replacement.ID), c.checkSleepingMeters(ctx, report, group, oldID, replacement.ID)); err != nil {
		return err
	}
	request := &replacementRequest{client: c, addresses: addresses, oldID: oldID, replacement: replacement, onAccepted: sync.OnceFunc(onAccepted)}
	if err := control.Retry(ctx, func() error { return request.advanceReplacement(ctx) }); err != nil {
		return err
	}
	if groupName == control.CoordinatorGroup { // the settings may name only the removed replica
		c.settings.CoordinatorAddresses = append(slices.Clone(addresses), replacement.PeerAddress)
	}
	c.waitUntilUnlisted(ctx, groupName, oldID)
	return nil
}

// memberListTimeout is how long the coordinator may take to learn of a completed replacement.
const memberListTimeout = 30 * time.Second

// waitUntilUnlisted waits for the coordinator, which polls the groups, to omit removedID from its status.
// The removal is committed, so a timeout is not an error.
func (c *Client) waitUntilUnlisted(ctx context.Context, groupName string, removedID uint64) {
	ctx, cancel := context.WithTimeout(ctx, memberListTimeout)
	defer cancel()
	_, _ = c.waitForReport(ctx, 0, func(report *overview.Report) error {
		isRemoved := func(member control.MemberStatus) bool { return member.ID == removedID }
		if group := findGroup(report, groupName); group != nil && slices.ContainsFunc(group.Replicas, isRemoved) {
			return fmt.Errorf("the status still lists replica %d of %s", removedID, groupName)
		}
		return nil
	})
}

func findGroup(report *overview.Report, name string) *control.GroupStatus {
	index := slices.IndexFunc(report.Groups, func(group control.GroupStatus) bool { return group.Name == name })
	if index < 0 {
		return nil
	}
	return &report.Groups[index]
}
