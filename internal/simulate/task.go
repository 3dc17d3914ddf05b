package simulate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const maxPublicResponseSize = 16 << 20

// fetchPublic fetches what the coordinator serves to meters, once it has reached round.
func (s *simulation) fetchPublic(ctx context.Context, route protocol.Route, round protocol.RoundID, message wire.Message) error {
	directory := s.cluster.GetDirectory()
	// The shards are the fallback if the coordinator is cut off from meters.
	session := client.New(client.Options{TLS: s.authority.GetTrust().NewClientTLS()}).NewSession(slices.Concat(directory.Coordinator, directory.Shards[0]))
	defer session.Close()
	return session.Fetch(ctx, client.Request{Route: route, Arguments: []any{round}, MaxResponseSize: maxPublicResponseSize}, message)
}

// fetchBundle returns the current bundle, once its version is at least minVersion.
func (s *simulation) fetchBundle(ctx context.Context, minVersion protocol.RoundID) (*protocol.Bundle, error) {
	bundle := new(protocol.Bundle)
	return bundle, s.fetchPublic(ctx, protocol.RouteBundle, minVersion-1, bundle)
}

// signNextTask signs the successor of a running cluster's queued or published task, if it has one.
func (s *simulation) signNextTask(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, setupTimeout, errors.New("the cluster does not answer"))
	defer cancel()
	var previous *policy.Task
	err := s.cluster.CallLeader(ctx, func(ctx context.Context, leader control.Group) (err error) {
		if previous, err = leader.GetNewestTask(ctx); protocol.GetCode(err) == protocol.NotFound {
			previous, err = nil, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := s.signTask(previous); err != nil {
		return err
	}
	if err := s.recordTask(); err != nil {
		s.report.AddWarning("the authority has not recorded the simulation's task, so its next one needs `blindcohort authority recover`: %v", err)
	}
	return nil
}

// recordTask makes the authority's next task follow the simulation's.
func (s *simulation) recordTask() error {
	registry, err := authority.OpenRegistry(filepath.Join(s.directory, localcluster.AuthorityDirectoryName))
	if err != nil {
		return err
	}
	defer registry.Close()
	_, err = registry.RecoverTask(s.task, false)
	return err
}

// signTask signs the scenario's task. previous is nil if the cluster has none.
func (s *simulation) signTask(previous *policy.Task) error {
	var previousPolicy *policy.Policy
	if previous != nil {
		if previousPolicy = &previous.Policy; previousPolicy.IsSampled() {
			return fmt.Errorf("the cluster's task is sampled, so its next task would wait %v for a round: use a new cluster", policy.MaxRefreshDelay)
		}
	}
	planned, err := derivePolicy(s.scenario, len(s.cluster.Groups)-1, s.authority.GetReceiptKey(), previousPolicy)
	if err != nil {
		return err
	}
	planned.SigningUnixNano = time.Now().UnixNano()
	var addresses []string
	for _, server := range s.cluster.ListServers() {
		addresses = append(addresses, server.GetSelf().PublicAddress)
	}
	if s.task, err = s.authority.SignPolicy(planned, addresses...); err != nil || previous == nil {
		return err
	}
	revocations := previous.Revocations
	revocations.Sequence++
	if ids := revocations.MeterIDs; len(ids) > 0 && int64(ids[0]) < int64(s.population.CountMeters()) {
		return fmt.Errorf("the cluster has revoked meter %d, and the scenario needs the IDs 0 to %d: use a new cluster", ids[0], s.population.CountMeters()-1)
	}
	s.task.Revocations = revocations
	s.task, err = s.authority.SignSuccessor(*s.task, previous)
	return err
}

// publishChanges publishes the round's weather and revokes the meters that have left, and returns the
// bundle that has them. The round trains on its content, possibly under a later version.
func (s *simulation) publishChanges(ctx context.Context, number int, minVersion protocol.RoundID) (*protocol.Bundle, error) {
	series := s.homes.GetWeather(number).Encode()
	removed := s.population.GetRound(number).Removed
	if s.isExternal() { // a revocation is permanent, and the next simulation uses the same IDs
		removed = nil
	}
	if len(removed) > 0 {
		current := &s.task.Revocations
		task, err := s.authority.SignRevocations(s.task, policy.Revocations{
			Sequence: current.Sequence + 1, MeterIDs: slices.Sorted(slices.Values(slices.Concat(current.MeterIDs, removed))),
		})
		if err != nil {
			return nil, err
		}
		s.task = task
	}
	err := s.cluster.CallLeader(ctx, func(ctx context.Context, leader control.Group) error {
		err := errors.Join(leader.SetSchedule(ctx, newSchedule(s.scenario, number)), leader.SetWeather(ctx, series))
		if len(removed) > 0 {
			err = errors.Join(err, leader.ChangeTask(ctx, &control.TaskChange{Task: *s.task}))
		}
		return err
	})
	for ; err == nil; err = ctxtime.Sleep(ctx, 10*time.Millisecond) {
		var (
			bundle *protocol.Bundle
			task   policy.Task
		)
		if bundle, err = s.fetchBundle(ctx, minVersion); err != nil {
			break
		}
		if err = s.fetchPublic(ctx, protocol.RouteTask, bundle.Version, &task); err != nil {
			break
		}
		// The task may be newer than the bundle, so both count only if the bundle is still current.
		if bytes.Equal(bundle.PublicData, series) && task.ComputeDigest() == s.task.ComputeDigest() {
			var status *control.Status
			err = s.cluster.CallLeader(ctx, func(ctx context.Context, leader control.Group) (err error) {
				status, err = leader.GetStatus(ctx, 0)
				return err
			})
			if err != nil || status.Round == bundle.Version {
				return bundle, err
			}
		}
	}
	return nil, fmt.Errorf("publish the weather and the revocations: %w", err)
}
