// Package operator is the operator's side of the control API: it connects with an operator's
// certificate, repeats requests across leader changes, and waits for their effect. Start with [Connect].
package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/overview"
)

// Settings says how to reach a cluster.
type Settings struct {
	TrustPath       string
	CertificatePath string
	// ClusterDirectory is optional. Its notes of published tasks are always checked, and new notes go there if TrustPath is a pipe.
	ClusterDirectory string
	// CoordinatorAddresses holds the peer address of at least one replica of the coordinator.
	CoordinatorAddresses []string
	// ShardAddresses holds the peer addresses of each shard, if they are known without the coordinator.
	ShardAddresses [][]string
}

// Client is a connection to a cluster. Its methods retry until their context is done, unless a
// server refuses the request.
type Client struct {
	Trust    *identity.Trust
	settings Settings
	node     *identity.Node
	control  *control.Client
}

// Connect loads the certificates. It contacts no server yet.
func Connect(settings Settings) (*Client, error) {
	trust, err := identity.LoadTrust(settings.TrustPath)
	if err != nil {
		return nil, err
	}
	if err := checkNoPrivateKey(settings.TrustPath); err != nil {
		return nil, err
	}
	node, err := identity.LoadNode(settings.CertificatePath, trust)
	if err != nil {
		return nil, err
	}
	return &Client{trust, settings, node, control.NewClient(node.PeerClientTLS(), control.DialTCP)}, nil
}

// checkNoPrivateKey refuses a trust file from which [Client.saveTrust] would erase a key.
func checkNoPrivateKey(trustPath string) error {
	found, err := identity.HasPrivateKey(trustPath)
	if found {
		return fmt.Errorf("trust file %s holds a private key, expected a copy of the authority's trust.pem", trustPath)
	}
	return err
}

// Close closes the client's connections.
func (s *Client) Close() { s.control.Close() }

// CallCoordinator repeats call until a replica of the coordinator accepts or refuses it. The call may
// make one change, which takes effect once even if a response is lost.
func (s *Client) CallCoordinator(ctx context.Context, call func(control.Group) error) error {
	coordinator := s.control.NewGroup(s.settings.CoordinatorAddresses...).WithNewRequestID()
	return control.Retry(ctx, func() error { return call(coordinator) })
}

// GetReport returns the report of the coordinator's leader with only the last finished round, which suits a slow link.
// Whatever the report derives from the history, such as its state and its training summary, needs [Client.GetFullReport].
func (s *Client) GetReport(ctx context.Context) (*overview.Report, error) {
	return s.waitForReport(ctx, 1, func(*overview.Report) error { return nil })
}

// GetFullReport is [Client.GetReport] with [overview.HistoryCount] rounds.
func (s *Client) GetFullReport(ctx context.Context) (*overview.Report, error) {
	return s.waitForReport(ctx, overview.HistoryCount, func(*overview.Report) error { return nil })
}

// waitForReport returns the first report for which check returns nil.
func (s *Client) waitForReport(ctx context.Context, historyCount int, check func(*overview.Report) error) (report *overview.Report, err error) {
	err = control.Retry(ctx, func() error {
		if report, err = overview.FetchWithHistory(ctx, s.control, s.settings.CoordinatorAddresses, historyCount); err != nil {
			s.discoverCoordinator(ctx)
			return err
		}
		return check(report)
	})
	return report, err
}

// discoverCoordinator adds the members that the known replicas report: the leader may be a replica
// that the settings omit.
func (s *Client) discoverCoordinator(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, known := range s.probeAddresses(ctx, s.settings.CoordinatorAddresses) {
		for _, member := range known.Members {
			if known.Group == control.CoordinatorGroup && !slices.Contains(s.settings.CoordinatorAddresses, member.PeerAddress) {
				s.settings.CoordinatorAddresses = append(s.settings.CoordinatorAddresses, member.PeerAddress)
			}
		}
	}
}

// ProbeReplicas asks every known replica about itself, once. It works without a leader.
func (s *Client) ProbeReplicas(ctx context.Context) []control.MemberStatus {
	return s.probeAddresses(ctx, slices.Concat(s.settings.CoordinatorAddresses, slices.Concat(s.settings.ShardAddresses...)))
}

func (s *Client) probeAddresses(ctx context.Context, addresses []string) []control.MemberStatus {
	members := make([]control.MemberStatus, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			members[index].PeerAddress = address
			if status, err := s.control.NewGroup(address).GetReplicaStatus(ctx); err != nil {
				members[index].Error = err.Error()
			} else {
				members[index].ReplicaStatus = *status
			}
		})
	}
	probes.Wait()
	return members
}

// GetBackup returns the current models and the optimizer's state.
func (s *Client) GetBackup(ctx context.Context) (backup *control.Backup, err error) {
	err = s.CallCoordinator(ctx, func(coordinator control.Group) error {
		backup, err = coordinator.GetBackup(ctx)
		return err
	})
	return backup, err
}

// AbandonRound ends the open round without a result, and returns its [overview.FormatRound]. The request names the latest round
// that has opened, so that a retry cannot end a later one. The coordinator accepts a repetition.
func (s *Client) AbandonRound(ctx context.Context) (string, error) {
	report, err := s.GetReport(ctx)
	if err != nil {
		return "", err
	}
	var round protocol.RoundID
	if overview.HasReached(report.Status, protocol.PhaseCheckIn) {
		round = report.Round
	} else if len(report.History) > 0 {
		round = report.History[len(report.History)-1].Round
	}
	return overview.FormatRound(report.Status, round), s.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.AbandonRound(ctx, round) })
}

// AddShard registers the running group that has a replica at one of peerAddresses, and returns its
// name. Repeating it is harmless. Unless mayReplace is set, it refuses to displace another group.
func (s *Client) AddShard(ctx context.Context, peerAddresses []string, mayReplace bool) (string, error) {
	var shard *control.ReplicaStatus
	err := control.Retry(ctx, func() (err error) {
		if shard, err = s.control.NewGroup(peerAddresses...).GetReplicaStatus(ctx); err == nil && !shard.IsServing {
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
	return shard.Group, s.CallCoordinator(ctx, func(coordinator control.Group) error { return register(coordinator, ctx, peerAddresses...) })
}

// ReplaceReplica replaces member oldID of a group, and returns when the replacement has caught up and
// votes. It calls onAccepted if it finds the replacement pending, after which a call with another oldID makes it fail.
func (s *Client) ReplaceReplica(ctx context.Context, groupName string, oldID uint64, replacement replica.Member, onAccepted func()) error {
	report, err := s.GetReport(ctx)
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
	if err := s.checkSleepingMeters(ctx, report, group, oldID, replacement.ID); err != nil {
		return err
	}
	if err := s.checkLeaseAddresses(ctx, report, group, oldID, replacement.ID); err != nil {
		return err
	}
	request := &replacementRequest{client: s, addresses: addresses, oldID: oldID, replacement: replacement, onAccepted: sync.OnceFunc(onAccepted)}
	if err := control.Retry(ctx, func() error { return request.advanceReplacement(ctx) }); err != nil {
		return err
	}
	if groupName == control.CoordinatorGroup { // the settings may name only the removed replica
		s.settings.CoordinatorAddresses = append(slices.Clone(addresses), replacement.PeerAddress)
	}
	s.waitUntilUnlisted(ctx, groupName, oldID)
	return nil
}

// memberListTimeout is how long the coordinator may take to learn of a completed replacement.
const memberListTimeout = 30 * time.Second

// waitUntilUnlisted waits for the coordinator, which polls the groups, to omit removedID from its status.
// The removal is committed, so a timeout is not an error.
func (s *Client) waitUntilUnlisted(ctx context.Context, groupName string, removedID uint64) {
	ctx, cancel := context.WithTimeout(ctx, memberListTimeout)
	defer cancel()
	_, _ = s.waitForReport(ctx, 0, func(report *overview.Report) error {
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

// WaitUntilHealthy returns once every replica of every group says that it is serving. It asks them
// directly, because the coordinator's observation of a replica may predate its restart. It also waits until the
// status lists every loss of state that a replica knows of.
func (s *Client) WaitUntilHealthy(ctx context.Context) error {
	_, err := s.waitForReport(ctx, 0, func(report *overview.Report) error {
		var addresses []string
		for _, group := range report.Groups {
			for _, member := range group.Replicas {
				addresses = append(addresses, member.PeerAddress)
			}
		}
		for _, member := range s.probeAddresses(ctx, addresses) {
			if role, cause := overview.DescribeRole(&member); !member.IsServing {
				return fmt.Errorf("the replica at %s is %s: %s", member.PeerAddress, role, cause)
			}
			if report.HasUnrecordedLoss(member) {
				return fmt.Errorf("%s has lost state, which the coordinator has not recorded yet", member.Group)
			}
		}
		return nil
	})
	return err
}
