package coordinator

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
)

const (
	// hedgeDelay is how long a path may be silent before a poll also takes the next one.
	hedgeDelay = 250 * time.Millisecond
	// directRetryInterval is how often the polls of a relayed replica start with the direct path.
	directRetryInterval = 5 * time.Second
)

// replicaPath is one way to call a replica.
type replicaPath struct {
	control.Group
	relayAddress string // of the server that passes the requests on; empty for the direct path
}

// listPaths returns the direct path to target, then the one through preferredAddress, and then the others: through
// each other member of its group and, for a shard, through each serving follower of the coordinator.
func (m *monitor) listPaths(group string, members []replica.Member, target replica.Member, preferredAddress string) []replicaPath {
	paths := []replicaPath{{Group: m.peers.NewGroup(target.PeerAddress)}}
	for _, member := range members {
		if member.ID != target.ID {
			paths = append(paths, replicaPath{m.peers.NewGroup(member.PeerAddress).RelayTo(target.ID), member.PeerAddress})
		}
	}
	if shardIndex, isShard := control.ParseShardGroup(group); isShard {
		for _, member := range m.getGroup(control.CoordinatorGroup).Replicas {
			if member.IsServing && !member.IsLeader {
				paths = append(paths, replicaPath{m.peers.NewGroup(member.PeerAddress).RelayToShard(shardIndex, target.ID), member.PeerAddress})
			}
		}
	}
	if index := slices.IndexFunc(paths, func(path replicaPath) bool { return path.relayAddress == preferredAddress }); index > 1 {
		paths[1], paths[index] = paths[index], paths[1]
	}
	return paths
}

func (s *Service) serveShardRelay(ctx context.Context, call *httpapi.Call) error {
	index, shards := call.GetInt("shard"), s.getState().shards
	var members []replica.Member
	if index < len(shards) {
		members = shards[index]
	}
	return call.RelayToMember(ctx, s.peers, control.FormatShardGroup(index), members)
}

// callFirstPath calls one path after the other, from firstIndex on, without waiting longer than hedgeDelay
// for any. It returns the first answer and its path's index, or else the error of path 0.
func callFirstPath[T any](ctx context.Context, pathCount, firstIndex int, call func(ctx context.Context, index int) (T, error)) (answer T, pathIndex int, err error) {
	type reply struct {
		answer T
		index  int
		err    error
	}
	replies, deadline := make(chan reply, pathCount), time.Now().Add(pollTimeout)
	for startedCount, failedCount := 0, 0; failedCount < pathCount; {
		var hedge <-chan time.Time
		if startedCount < pathCount {
			index := (firstIndex + startedCount) % pathCount
			go func() {
				// Not canceled on return: that would close the connection of a path that is only slow.
				ctx, cancel := context.WithDeadline(ctx, deadline)
				defer cancel()
				answer, err := call(ctx, index)
				replies <- reply{answer, index, err}
			}()
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case next := <-replies:
			if next.err == nil {
				return next.answer, next.index, nil
			}
			if failedCount++; next.index == 0 {
				err = next.err
			}
		}
	}
	return answer, 0, err
}
