package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/overview"
)

const (
	membershipPollInterval = 250 * time.Millisecond
	membershipPollTimeout  = 2 * time.Second
	// followerServingTimeout is how long a replica may take to serve once another of its group does.
	followerServingTimeout = 10 * time.Second
)

// replacementRequest is one call of [Client.ReplaceReplica]. A group cannot tell a repeated request from a
// correction of the old ID, so the request is not open or repeated while its new replica is known to be joining.
type replacementRequest struct {
	client      *Client
	addresses   []string
	oldID       uint64
	replacement replica.Member
	onAccepted  func()

	accepted *control.ReplicaStatus // the status that showed the replacement pending, or nil
}

// advanceReplacement returns nil once the replacement is complete.
func (r *replacementRequest) advanceReplacement(ctx context.Context) error {
	if r.accepted != nil {
		switch status := r.getNewestStatus(ctx); {
		case status == nil || status.Term <= r.accepted.Term && status.CommitIndex < r.accepted.CommitIndex:
			return fmt.Errorf("none of the replicas at %v is serving and up to date", r.addresses)
		case status.JoiningID == r.replacement.ID && status.LeavingID != r.oldID && status.CommitIndex > r.accepted.CommitIndex:
			return protocol.Errorf(protocol.Conflict, "another command has corrected the replacement: replica %d now replaces replica %d, not %d",
				status.JoiningID, status.LeavingID, r.oldID)
		case status.JoiningID == r.replacement.ID:
			return r.newPendingError()
		}
	}
	return r.sendUntilPending(ctx)
}

// sendUntilPending returns the group's answer, unless it first finds the replacement pending.
func (r *replacementRequest) sendUntilPending(ctx context.Context) error {
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	pending := make(chan *control.ReplicaStatus, 1)
	go func() {
		defer close(pending)
		for ctxtime.Sleep(requestContext, membershipPollInterval) == nil {
			if status := r.getNewestStatus(requestContext); status != nil && r.isPendingIn(status) {
				pending <- status
				cancel()
			}
		}
	}()
	err := r.client.control.NewGroup(r.addresses...).ReplaceMember(requestContext, r.oldID, r.replacement)
	cancel()
	if status := <-pending; status != nil && err != nil && !protocol.IsFinal(err) {
		r.accepted = status
		r.onAccepted()
		return r.newPendingError()
	}
	return err
}

func (r *replacementRequest) isPendingIn(status *control.ReplicaStatus) bool {
	return status.JoiningID == r.replacement.ID && status.LeavingID == r.oldID
}

func (r *replacementRequest) newPendingError() error {
	return fmt.Errorf("replica %d has not caught up; the replacement continues", r.replacement.ID)
}

// getNewestStatus returns that of the serving replica that has the highest commit index, or nil.
func (r *replacementRequest) getNewestStatus(ctx context.Context) (newest *control.ReplicaStatus) {
	ctx, cancel := context.WithTimeout(ctx, membershipPollTimeout)
	defer cancel()
	for _, member := range r.client.probeAddresses(ctx, r.addresses) {
		if member.IsServing && (newest == nil || member.CommitIndex > newest.CommitIndex) {
			newest = &member.ReplicaStatus
		}
	}
	return newest
}

// checkSleepingMeters refuses to remove a running replica if meters may be asleep that know no other of its group.
// That needs no evidence of sleeping meters: servers do not see those outside a sample, and a meter learns no address during a round.
// It asks the replicas directly, because the report may predate the operator's last step.
func (c *Client) checkSleepingMeters(ctx context.Context, report *overview.Report, group *control.GroupStatus, oldID, newID uint64) error {
	if report.Policy == nil {
		return nil
	}
	// A new address is published after the open round, and a meter may then sleep for MaxIdleDelay.
	minUptime := protocol.MaxIdleDelay + report.Policy.ShareLifetime
	return c.checkGroup(ctx, group, func(replicas []control.MemberStatus) error {
		return checkRemainingReplicas(replicas, oldID, newID, minUptime)
	})
}

// checkRemainingReplicas returns an error if oldID answers, and every other member that serves has replaced another
// and has run for less than minUptime. It accepts a replacement that has already begun.
func checkRemainingReplicas(members []control.MemberStatus, oldID, newID uint64, minUptime time.Duration) error {
	isOldRunning, delay := false, minUptime
	for _, member := range members {
		switch {
		case member.ID == newID || member.JoiningID == newID && member.LeavingID == oldID:
			return nil
		case member.ID == oldID:
			isOldRunning = member.Error == ""
		case !member.IsServing:
		case !member.IsReplacement:
			return nil
		default:
			delay = min(delay, minUptime-time.Duration(member.UptimeSeconds*float64(time.Second)))
		}
	}
	if !isOldRunning || delay <= 0 {
		return nil
	}
	return fmt.Errorf("meters may be asleep that know no running replica of this group but %d, and would never find the others: publish the lease with "+
		"their addresses, and repeat the command in %v. If the machine cannot wait, stop replica %[1]d first, and forward its public address to a new replica",
		oldID, delay.Truncate(time.Minute)+time.Minute)
}

// checkLeaseAddresses refuses to remove a running replica if it is the only running one of its group that the published
// lease lets meters dial. It accepts a replacement that has already begun.
func (c *Client) checkLeaseAddresses(ctx context.Context, report *overview.Report, group *control.GroupStatus, oldID, newID uint64) error {
	if report.Lease == nil || len(report.Lease.DisallowedAddresses) == 0 {
		return nil
	}
	return c.checkGroup(ctx, group, func(replicas []control.MemberStatus) error {
		return checkLeasedReplicas(replicas, oldID, newID, report.Lease.DisallowedAddresses)
	})
}

// checkLeasedReplicas takes the membership from the furthest of replicas, because that of oldID may be outdated or empty.
func checkLeasedReplicas(replicas []control.MemberStatus, oldID, newID uint64, disallowedAddresses []string) error {
	var newest control.ReplicaStatus
	isRunning := map[uint64]bool{}
	for _, status := range replicas {
		if isRunning[status.ID] = status.IsServing || status.ID == oldID && status.Error == ""; status.CommitIndex > newest.CommitIndex {
			newest = status.ReplicaStatus
		}
	}
	var allowedIDs []uint64
	for _, member := range newest.Members {
		if isRunning[member.ID] && !slices.Contains(disallowedAddresses, member.PublicAddress) {
			allowedIDs = append(allowedIDs, member.ID)
		}
	}
	if newest.JoiningID == newID && newest.LeavingID == oldID || !slices.Equal(allowedIDs, []uint64{oldID}) {
		return nil
	}
	return fmt.Errorf("the published lease lists no running replica of this group but %d, so meters would never find the others: %s, and repeat "+
		"the command once that has taken effect, or %v later if meters sleep", oldID, control.FormatAddressRemedy(disallowedAddresses), protocol.MaxIdleDelay)
}

// checkGroup applies check to the replicas of group. No replica serves during an election, so it repeats a check that fails only
// because of replicas that answer without serving, until the group has had a serving replica for followerServingTimeout.
func (c *Client) checkGroup(ctx context.Context, group *control.GroupStatus, check func([]control.MemberStatus) error) error {
	replicas := c.probeGroup(ctx, group)
	wasServing := make([]bool, len(replicas)) // in the last answer of a replica whose later probes have failed
	deadline := time.Now().Add(followerServingTimeout)
	for {
		refusal := check(replicas)
		if refusal == nil {
			return nil
		}
		assumedServing, reasons := slices.Clone(replicas), ""
		for index, status := range replicas {
			if status.Error == "" && !status.IsServing {
				assumedServing[index].IsServing = true
				if wasServing[index] {
					reasons += fmt.Sprintf("; replica %d did not answer the last probe, so repeat the command if it was stopped", status.ID)
				} else {
					reasons += fmt.Sprintf("; replica %d answers, but is not serving: %s", status.ID, status.Reason)
				}
			}
		}
		if err := check(assumedServing); err != nil {
			return err
		}
		if !slices.ContainsFunc(replicas, func(status control.MemberStatus) bool { return status.IsServing }) {
			deadline = time.Now().Add(followerServingTimeout)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%w%s", refusal, reasons)
		}
		if cause := ctxtime.Sleep(ctx, membershipPollInterval); cause != nil {
			return fmt.Errorf("%w%s; while that lasts, %w", cause, reasons, refusal)
		}
		for index, status := range c.probeGroup(ctx, group) {
			if status.Error == "" {
				replicas[index], wasServing[index] = status, false
			} else if replicas[index].IsServing { // check would accept the removal of a replica whose probe has merely timed out
				replicas[index].IsServing, wasServing[index] = false, true
			}
		}
	}
}

func (c *Client) probeGroup(ctx context.Context, group *control.GroupStatus) []control.MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, computeKeyringTimeout(ctx))
	defer cancel()
	var addresses []string
	for _, member := range group.Replicas {
		addresses = append(addresses, member.PeerAddress)
	}
	return c.probeAddresses(ctx, addresses)
}
