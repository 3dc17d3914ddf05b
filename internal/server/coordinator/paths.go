package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/replica"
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
	relayID uint64 // of the member that passes the requests on; 0 for the direct path
}

// listPaths returns the direct path to target, and then one through each other member.
func listPaths(peers *control.Client, members []replica.Member, target replica.Member) []replicaPath {
	paths := []replicaPath{{Group: peers.NewGroup(target.PeerAddress)}}
	for _, member := range members {
		if member.ID != target.ID {
			paths = append(paths, replicaPath{peers.NewGroup(member.PeerAddress).RelayTo(target.ID), member.ID})
		}
	}
	return paths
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
