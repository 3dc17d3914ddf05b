package e2e_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/clustertest"
)

// createReplacement configures a replica with newID in place of the member oldID of members, and returns the new members.
func (s operatorShell) createReplacement(group string, members []server.Member, oldID, newID uint64) (*localcluster.Server, []server.Member) {
	member, err := localcluster.NewMember(newID)
	s.Check(err)
	members = append(slices.DeleteFunc(slices.Clone(members), func(member server.Member) bool { return member.ID == oldID }), member)
	replacement, err := s.Layout.CreateServer(s.Authority, group, newID, members)
	s.Check(err)
	return replacement, members
}

// startReplacement returns once the shard has accepted the replacement. The channel gets the command's result.
func (s operatorShell) startReplacement(ctx context.Context, oldID uint64, replacement *localcluster.Server) <-chan error {
	session, err := operator.Connect(operator.Settings{
		TrustPath:            filepath.Join(s.Layout.Directory, localcluster.TrustFileName),
		CertificatePath:      filepath.Join(s.Layout.Directory, localcluster.OperatorFileName),
		CoordinatorAddresses: localcluster.ListPeerAddresses(s.Layout.Groups[0]),
	})
	s.Check(err)
	accepted, result := make(chan struct{}), make(chan error, 1)
	go func() {
		defer session.Close()
		result <- session.ReplaceReplica(ctx, replacement.Group, oldID, replica.Member(replacement.GetSelf()), func() { close(accepted) })
	}()
	select {
	case <-accepted:
	case err := <-result:
		s.t.Fatalf("the replacement of replica %d has ended with %v before it was accepted", oldID, err)
	}
	return result
}

func TestWaitingReplacementDoesNotUndoItsCorrection(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx, first := s.NewContext(), s.Layout.Groups[1][0]
	replacement, _ := s.createReplacement(first.Group, first.Members, 2, 4)
	wrong := s.startReplacement(ctx, 3, replacement)
	correction := s.startReplacement(ctx, 2, replacement)
	select {
	case err := <-wrong:
		if err == nil || !strings.Contains(err.Error(), "now replaces replica 2") {
			t.Fatalf("the first command has ended with %v, expected it to name the correction", err)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("the first command still runs after its correction")
	}
	s.StartServer(replacement)
	s.Check(<-correction)
}

func TestLastReplicaThatSleepingMetersKnowIsReplacedOnlyIfItIsDown(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	group := slices.Clone(s.Layout.Groups[1])
	members := group[0].Members
	for _, old := range group {
		var replacement *localcluster.Server
		replacement, members = s.createReplacement(old.Group, members, old.ID, old.ID+3)
		commandLine := fmt.Sprintf("operator replace-replica %d %s", old.ID, replacement.ConfigPath)
		s.StartServer(replacement)
		if old.ID == 3 {
			s.expectFailure(commandLine, "meters may be asleep", "stop replica 3")
			s.StopServer(old)
		}
		s.expectSuccess(commandLine)
		s.expectSuccess(commandLine)
		s.StopServer(old)
		s.waitForServingReplica(replacement.ID)
	}
}

// waitForServingReplica returns once the coordinator reports that replica id of the first shard is serving.
func (s operatorShell) waitForServingReplica(id uint64) {
	s.Check(control.Retry(s.NewContext(), func() error {
		if !slices.ContainsFunc(s.getReport().Groups[1].Replicas, func(member control.MemberStatus) bool { return member.ID == id && member.IsServing }) {
			return fmt.Errorf("the status lacks replica %d", id)
		}
		return nil
	}))
}

func TestLastReplicaInTheLeaseIsReplacedOnlyAfterANewLease(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	s.expectSuccess("operator pause")
	group := slices.Clone(s.Layout.Groups[1])
	members := group[0].Members
	waitForDisallowedCount := func(expected int) {
		s.Check(control.Retry(s.NewContext(), func() error {
			if addresses := s.getReport().Lease.DisallowedAddresses; len(addresses) != expected {
				return fmt.Errorf("the lease lacks %v, expected %d addresses", addresses, expected)
			}
			return nil
		}))
	}
	for _, old := range group {
		var replacement *localcluster.Server
		replacement, members = s.createReplacement(old.Group, members, old.ID, old.ID+3)
		commandLine := fmt.Sprintf("operator replace-replica %d %s", old.ID, replacement.ConfigPath)
		s.StartServer(replacement)
		if old.ID == 3 {
			waitForDisallowedCount(2)
			s.expectFailure(commandLine, "the published lease", "authority lease --add-address")
			task, err := s.Authority.SignLease(s.Task, authority.LeaseChange{AddedAddresses: s.getReport().Lease.DisallowedAddresses})
			s.Check(err)
			s.expectSuccess("operator task " + s.writeFile(wire.Marshal(task)))
			waitForDisallowedCount(0)
			// The meters may not have fetched that lease yet.
			if _, err := s.execute(commandLine); err == nil || strings.Contains(err.Error(), "the published lease") || !strings.Contains(err.Error(), "meters may be asleep") {
				t.Fatalf("the error is %v, expected only the refusal for sleeping meters", err)
			}
			s.StopServer(old)
		}
		s.expectSuccess(commandLine)
		s.StopServer(old)
		s.waitForServingReplica(replacement.ID)
	}
}
