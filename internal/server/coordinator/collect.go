package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// fetchTimeout bounds the transfer of one replica's tickets, roster or sum.
const fetchTimeout = 30 * time.Second

// fetch adds the shards' answers to seen, or else the obstacle.
func (d *driver) fetch(ctx context.Context, state *State, kind fetchKind, seen *observations) {
	d.driver.Store(d) // a new leader must answer operators during its first fetch, which can take fetchTimeout
	var err error
	switch kind {
	case fetchNothing:
	case fetchTickets:
		if seen.tickets, err = d.fetchTickets(ctx, state); err != nil {
			seen.obstacle = fmt.Sprintf("the tickets from %v", err)
		}
	case fetchRosters:
		if seen.rosters, err = fetchFromShards(ctx, d, state, control.Group.GetRoster); err != nil {
			seen.obstacle = fmt.Sprintf("a majority's roster from %v", err)
		}
	case fetchSums:
		getSum := control.Group.GetSum
		if seen.mayHaveForgottenSteps {
			getSum = control.Group.GetSumAfterPresentations
		}
		if seen.sums, err = fetchFromShards(ctx, d, state, getSum); err != nil {
			seen.obstacle = fmt.Sprintf("a majority's sum from %v", err)
		}
	}
}

// fetchTickets takes the first answer of each shard. Tickets are signed, so they need no majority.
func (d *driver) fetchTickets(ctx context.Context, state *State) ([]*control.Tickets, error) {
	shards := state.listActiveShards()
	answers := make([]*control.Tickets, len(shards))
	return answers, forEachShard(state, func(index int) (err error) {
		answers[index], err = fetchFromQuorum(ctx, shards[index], 1, func(ctx context.Context, member replica.Member) (*control.Tickets, error) {
			return downloadFromReplica(ctx, d.monitor, control.FormatShardGroup(index), member.PeerAddress, func(ctx context.Context, path control.Group) (*control.Tickets, error) {
				return path.GetTickets(ctx, state.bundle.Version)
			})
		})
		return err
	})
}

// fetchFromShards returns, for every shard of the round, the answer on which a majority of its
// replicas agree. Each replica computes its answer from its own copy of the log.
func fetchFromShards[M wire.Message](ctx context.Context, d *driver, state *State, fetch func(control.Group, context.Context, protocol.RoundID) (M, error)) ([]M, error) {
	shards := state.listActiveShards()
	answers := make([]M, len(shards))
	return answers, forEachShard(state, func(index int) (err error) {
		answers[index], err = fetchFromMajority(ctx, shards[index], func(ctx context.Context, member replica.Member) (M, error) {
			return downloadFromReplica(ctx, d.monitor, control.FormatShardGroup(index), member.PeerAddress, func(ctx context.Context, path control.Group) (M, error) {
				return fetch(path, ctx, state.bundle.Version)
			})
		})
		// The verification follows the fetch, so that it notices any loss that has affected the answer.
		// It also runs after a failure, which a loss can cause.
		return cmp.Or(err, d.verifyShard(ctx, index))
	})
}

func fetchFromMajority[M wire.Message](ctx context.Context, members []replica.Member, fetch func(context.Context, replica.Member) (M, error)) (M, error) {
	return fetchFromQuorum(ctx, members, len(members)/2+1, fetch)
}

// fetchFromQuorum asks all members at once, and returns as soon as quorum of them have given one answer.
func fetchFromQuorum[M wire.Message](ctx context.Context, members []replica.Member, quorum int, fetch func(context.Context, replica.Member) (M, error)) (M, error) {
	type reply struct {
		answer M
		err    error
	}
	replies := make(chan reply, len(members))
	for _, member := range members {
		go func() {
			// Not canceled on return: that would close the connections of the slower replicas.
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			answer, err := fetch(ctx, member)
			replies <- reply{answer, err}
		}()
	}
	var (
		encodings [][]byte
		failure   = errors.New("the replicas disagree")
	)
	for range members {
		next := <-replies
		if next.err != nil {
			failure = next.err
			continue
		}
		encoding := wire.Marshal(next.answer)
		encodings = append(encodings, encoding)
		agreeing := slices.DeleteFunc(slices.Clone(encodings), func(other []byte) bool { return !bytes.Equal(other, encoding) })
		if len(agreeing) >= quorum {
			return next.answer, nil
		}
	}
	return *new(M), failure
}
