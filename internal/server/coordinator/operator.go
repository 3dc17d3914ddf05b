package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// restoreCommitTimeout is how long a replica keeps an operator from trying the next one while it commits a backup.
const restoreCommitTimeout = 3 * time.Minute

func (s *Service) registerOperatorRoutes(routers httpapi.Routers) {
	routers.Peer(control.RouteStatus, s.serveStatus)
	for route, serve := range map[protocol.Route]func(context.Context, *httpapi.Call, *State) error{
		control.RouteTotals:   s.serveTotals,
		control.RouteBackup:   s.serveBackup,
		control.RouteAllow:    s.serveAllow,
		control.RouteAbandon:  s.serveAbandon,
		control.RouteSchedule: s.serveSchedule,
		control.RouteTask:     s.serveTask,
		control.RouteWeather:  s.serveWeather,
		control.RouteMeasure:  s.serveMeasure,
		control.RoutePlots:    s.servePlots,
		control.RouteWindow:   s.serveWindow,
		control.RouteShard:    s.serveShard,

		control.RouteMergeWeather: s.serveMergeWeather,
		control.RouteReplaceShard: s.serveReplaceShard,
		control.RouteLastRequest:  s.serveLastRequest,
		control.RouteNewestTask:   s.serveNewestTask,
		control.RoutePublicData:   s.servePublicData,

		control.RouteResumeMeasurement: s.serveResumeMeasurement,
	} {
		routers.Operator(route, func(ctx context.Context, call *httpapi.Call) error {
			if err := s.synchronizeState(ctx); err != nil {
				return machine.ConvertLogError(err)
			}
			return serve(ctx, call, s.getState())
		})
	}
}

// proposeRequest applies change, unless the call's request has taken effect before or is outdated; see [orderedRequest].
func (s *Service) proposeRequest(ctx context.Context, call *httpapi.Call, change command) error {
	return s.proposeEncodedRequest(ctx, call, s.machine.Encode(change))
}

func (s *Service) proposeEncodedRequest(ctx context.Context, call *httpapi.Call, entry []byte) error {
	request := &orderedRequest{operatorRequest{call.GetUint("request", 64)}, call.GetUint("previous", 64)}
	if call.Err() != nil {
		return call.Err()
	}
	verdict := s.propose(ctx, request, entry)
	if !protocol.IsFinal(verdict) {
		return verdict
	}
	// A later state might accept a delayed copy of the refused request, so invalidate all copies first.
	if err := s.propose(ctx, &orderedRequest{operatorRequest{rand.Uint64()}, request.PreviousID}, s.machine.Encode(new(emptyChange))); err != nil {
		return err
	}
	return verdict
}

func (s *Service) serveLastRequest(_ context.Context, call *httpapi.Call, state *State) error {
	return call.WriteJSON(state.getLastRequestID())
}

func (s *Service) serveStatus(ctx context.Context, call *httpapi.Call) error {
	historyCount := call.GetInt("history")
	if call.Err() != nil {
		return call.Err()
	}
	status, err := s.getLeaderStatus(ctx, historyCount)
	if err != nil {
		return err
	}
	return call.WriteJSON(status)
}

// getLeaderStatus returns a status that reflects every command committed before the call.
func (s *Service) getLeaderStatus(ctx context.Context, historyCount int) (*control.Status, error) {
	if leader := s.driver.Load(); leader != nil {
		leader.awaitFirstPolls(ctx)
		// The leader may be deposed, or behind the follower that has confirmed a command.
		if err := s.getLog().Barrier(ctx); err != nil {
			return nil, machine.ConvertLogError(err)
		}
		// A driver that has not noticed the end of its term knows of no restart since.
		if leader, node := s.driver.Load(), s.getLog().GetStatus(); leader != nil && node.IsLeader && node.Term == leader.term {
			return leader.getFinalizedStatus(ctx, historyCount)
		}
	}
	status, err := s.fetchLeaderStatus(ctx, historyCount)
	if err != nil {
		return nil, protocol.Errorf(protocol.Unavailable, "this replica is not the coordinator's leader: %v", err)
	}
	return status, nil
}

// fetchLeaderStatus serves a caller whose own link to the leader may have failed. A deposed leader passes
// the request on only to the leader of a later term, so there is no cycle.
func (s *Service) fetchLeaderStatus(ctx context.Context, historyCount int) (*control.Status, error) {
	node := s.getLog().GetStatus()
	index := slices.IndexFunc(node.Members, func(member replica.Member) bool { return member.ID == node.LeaderID })
	if index < 0 || node.IsLeader {
		return nil, errors.New("no leader has taken over yet")
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return s.peers.NewGroup(node.Members[index].PeerAddress).GetStatus(ctx, historyCount)
}

func (s *Service) serveTotals(_ context.Context, call *httpapi.Call, state *State) error {
	if round := call.GetRound(); len(state.history) == 0 || state.history[len(state.history)-1].Round != round {
		return errors.Join(call.Err(), protocol.Errorf(protocol.NotFound, "round %v is not the last finished round", round))
	}
	state.requireIntact()
	return call.WriteMessage(&state.totals)
}

func (s *Service) serveBackup(_ context.Context, call *httpapi.Call, state *State) error {
	if state.task == nil {
		return protocol.Errorf(protocol.NotFound, "there are no models, because there is no task")
	}
	state.requireIntact()
	return call.WriteMessage(state.newBackup())
}

func (s *Service) serveAllow(ctx context.Context, call *httpapi.Call, state *State) error {
	return s.proposeRequest(ctx, call, &setRemainingRoundCount{Observed: state.getCursor(), Count: call.GetInt("count")})
}

func (s *Service) serveResumeMeasurement(ctx context.Context, call *httpapi.Call, _ *State) error {
	return s.proposeRequest(ctx, call, new(resumeMeasurement))
}

func (s *Service) serveAbandon(ctx context.Context, call *httpapi.Call, state *State) error {
	round := call.GetRound()
	if slices.ContainsFunc(state.history, func(summary control.RoundSummary) bool {
		return summary.Round == round && summary.IsAbandonedByOperator()
	}) {
		return nil
	}
	if round != state.bundle.Version || state.round.phase == protocol.PhaseIdle {
		return errors.Join(call.Err(), protocol.Errorf(protocol.Conflict, "round %v is not open; the coordinator is at %v", cmp.Or(round, state.bundle.Version), state.getCursor()))
	}
	status, err := s.waitForNextVersion(ctx, round, &state.task.Policy)
	if err != nil {
		return err
	}
	command := state.newFinish(control.Abandoned, control.OperatorReason)
	command.ByOperator, command.Summary.Phases = true, s.getTimeline().listDurations(time.Now())
	if status.MayHaveForgottenSteps {
		command.markUnknown()
	}
	return s.proposeEncodedRequest(ctx, call, s.encodeNumbered(command, status.NextVersion))
}

// waitForNextVersion returns the leader's status once round can be abandoned. NextVersion is 0 for the consecutive one of a released task.
func (s *Service) waitForNextVersion(ctx context.Context, round protocol.RoundID, taskPolicy *policy.Policy) (*control.Status, error) {
	for startTime := time.Now(); ; waitForChange(ctx, nil, pollInterval) {
		switch status, err := s.getLeaderStatus(ctx, 0); {
		case err != nil:
			return nil, err
		case status.MayHaveForgottenSteps && !status.HasComparedShard:
			return nil, protocol.Errorf(protocol.Unavailable, "round %v cannot end yet: it waits for %s", round, firstComparison)
		case status.NextVersion != 0 || !taskPolicy.HasClockNumbers():
			return status, nil
		case time.Since(startTime) > pollTimeout:
			return nil, protocol.Errorf(protocol.Unavailable, "round %v cannot end yet: the coordinator's clocks permit no later version; see `blindcohort status`", round)
		}
	}
}

func (s *Service) serveSchedule(ctx context.Context, call *httpapi.Call, _ *State) error {
	command := new(changeSchedule)
	if err := call.ReadMessage(ctx, maxSmallMessageSize, command); err != nil {
		return err
	}
	return s.proposeRequest(ctx, call, command)
}

func (s *Service) serveTask(ctx context.Context, call *httpapi.Call, state *State) error {
	call.SignalReads(protocol.SignalInterval)
	command, err := readTaskChange(ctx, call, state)
	if err != nil {
		return err
	} else if command.Backup == nil {
		return s.proposeRequest(ctx, call, command)
	}
	ctx, cancel := context.WithTimeout(ctx, restoreCommitTimeout)
	defer cancel()
	return call.SignalDuring(protocol.SignalInterval, func() error { return s.proposeRequest(ctx, call, command) })
}

func readShardMembers(ctx context.Context, call *httpapi.Call) (*setMembers, error) {
	command := &setMembers{Group: control.FormatShardGroup(call.GetInt("shard"))}
	return command, call.ReadMessage(ctx, control.MaxMessageSize, wire.Func(func(c *wire.Codec) { wire.List(c, &command.Members) }))
}

func (s *Service) serveShard(ctx context.Context, call *httpapi.Call, _ *State) error {
	command, err := readShardMembers(ctx, call)
	if err != nil {
		return err
	}
	return s.proposeRequest(ctx, call, &addShard{*command})
}

func (s *Service) serveReplaceShard(ctx context.Context, call *httpapi.Call, _ *State) error {
	command, err := readShardMembers(ctx, call)
	if err != nil {
		return err
	}
	return s.proposeRequest(ctx, call, command)
}
