package coordinator

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// pathFailureLifetime is how long requests avoid a path on which one has failed although the polls succeed.
const pathFailureLifetime = time.Minute

// pathSelector selects the path for the requests to one replica. A poll is small, so its success does not show
// that a path carries larger messages: the link may drop packets above a size, or be slow or lossy.
type pathSelector struct {
	paths        []replicaPath        // of the last poll
	polledPath   replicaPath          // on which the last poll succeeded, or else the direct one
	failureTimes map[string]time.Time // by relayAddress
}

func newPathSelector(directPath replicaPath) *pathSelector {
	return &pathSelector{polledPath: directPath, failureTimes: map[string]time.Time{}}
}

// recordPoll takes the result of [callFirstPath].
func (s *pathSelector) recordPoll(paths []replicaPath, pathIndex int, err error) {
	s.paths, s.polledPath = paths, paths[pathIndex]
	if err != nil { // the replica has failed, not a path
		clear(s.failureTimes)
	}
}

// selectPath returns the polled path, unless it has failed recently. It then returns the path whose last failure is oldest.
func (s *pathSelector) selectPath(now time.Time) replicaPath {
	selected := s.polledPath
	if now.Sub(s.failureTimes[selected.relayAddress]) < pathFailureLifetime {
		for _, path := range s.paths {
			if s.failureTimes[path.relayAddress].Before(s.failureTimes[selected.relayAddress]) {
				selected = path
			}
		}
	}
	return selected
}

// recordRequest takes the result of a request on path. Only a timeout counts against the polled path. Any other path
// is untested, and its relay may be down.
func (s *pathSelector) recordRequest(now time.Time, path replicaPath, err error) {
	switch {
	case err == nil || protocol.IsFinal(err):
		delete(s.failureTimes, path.relayAddress)
	case control.IsTimeout(err) || path.relayAddress != s.polledPath.relayAddress:
		s.failureTimes[path.relayAddress] = now
	}
}

// callReplica makes one request of at most [pollTimeout] to a member of a group, on the path that its [pathSelector] selects.
func callReplica[T any](ctx context.Context, m *monitor, group, peerAddress string, call func(context.Context, control.Group) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return callSelectedPath(ctx, m, group, peerAddress, call)
}

// callSelectedPath is [callReplica] without its timeout if every path has failed recently, so that no faster one is left to try.
func callSelectedPath[T any](ctx context.Context, m *monitor, group, peerAddress string, call func(context.Context, control.Group) (T, error)) (T, error) {
	m.mutex.Lock()
	selector := m.findPathSelector(group, peerAddress)
	path := selector.selectPath(time.Now())
	hasFailed := time.Since(selector.failureTimes[path.relayAddress]) < pathFailureLifetime // then so have the others
	m.mutex.Unlock()
	if !hasFailed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, pollTimeout)
		defer cancel()
	}
	answer, err := call(ctx, path.Group)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	selector.recordRequest(time.Now(), path, err)
	return answer, err
}

// listRangeSources returns the selected path to each of members, and then their other paths in turn. Those through the
// coordinator's followers come first, because they share no link with the direct ones.
func (m *monitor) listRangeSources(group string, members []replica.Member) (sources []rangeSource) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var alternatives [][]rangeSource // by rank
	for _, member := range members {
		selector := m.findPathSelector(group, member.PeerAddress)
		selected := selector.selectPath(time.Now())
		sources = append(sources, selected)
		for index, path := range slices.Backward(selector.paths) {
			rank := len(selector.paths) - 1 - index
			if rank == len(alternatives) {
				alternatives = append(alternatives, nil)
			}
			if path.relayAddress != selected.relayAddress {
				alternatives[rank] = append(alternatives[rank], path)
			}
		}
	}
	return append(sources, slices.Concat(alternatives...)...)
}

// findPathSelector requires the monitor's mutex. A replica that is not polled has only the direct path.
func (m *monitor) findPathSelector(name, peerAddress string) *pathSelector {
	if group := m.groups[name]; group != nil {
		for index := range group.replicas {
			if member := &group.replicas[index]; member.status.PeerAddress == peerAddress {
				return member.paths
			}
		}
	}
	return newPathSelector(replicaPath{Group: m.peers.NewGroup(peerAddress)})
}
