package coordinator

import (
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

// summaryFetcher fetches one summary of every shard in the background. It ends with its phase.
type summaryFetcher struct {
	cursor    protocol.Cursor
	route     protocol.Route
	downloads []download       // by shard index
	pending   chan fetchResult // nil unless an attempt is running, or its result is unused
	lastErr   error
}

type fetchResult struct {
	encodings [][]byte // by shard index
	err       error
}

// fetch adds the shards' answers to observed, or else the blocking reason, which may be that they are still in transit.
func (d *driver) fetch(ctx context.Context, state *State, kind fetchKind, observed *observations) {
	var err error
	switch kind {
	case fetchNothing:
	case fetchTickets:
		if observed.tickets, err = pollSummaries[control.Tickets](ctx, d, state, control.RouteTickets); err != nil {
			observed.blockingReason = fmt.Sprintf("the tickets from %v", err)
		}
	case fetchRosters:
		if observed.rosters, err = pollSummaries[control.Roster](ctx, d, state, control.RouteRoster); err != nil {
			observed.blockingReason = fmt.Sprintf("a majority's roster from %v", err)
		}
	case fetchSums:
		if observed.sums, err = pollSummaries[control.Sum](ctx, d, state, control.RouteSum); err != nil {
			observed.blockingReason = fmt.Sprintf("a majority's sum from %v", err)
		}
	}
}

// pollSummaries starts an attempt unless one is pending, and waits at most [pollInterval] for it. Each result is used
// once, so a second computation asks the replicas again, and hashes and decodes the downloaded bytes again.
func pollSummaries[S any, M interface {
	*S
	wire.Message
}](ctx context.Context, d *driver, state *State, route protocol.Route) ([]*S, error) {
	f := &d.fetcher
	if cursor := state.getCursor(); cursor != f.cursor || route != f.route {
		*f = summaryFetcher{cursor: cursor, route: route, downloads: make([]download, len(state.listActiveShards()))}
	}
	if f.pending == nil {
		pending, downloads := make(chan fetchResult, 1), f.downloads
		f.pending = pending
		d.monitor.tasks.Go(func() { pending <- d.fetchSummaries(ctx, state, route, downloads) })
	}
	select {
	case <-time.After(pollInterval):
		return nil, f.describeDelay()
	case result := <-f.pending:
		if f.pending, f.lastErr = nil, result.err; result.err != nil {
			return nil, result.err
		}
		summaries := make([]*S, len(result.encodings))
		for index, encoding := range result.encodings {
			summaries[index] = new(S)
			if err := wire.Unmarshal(encoding, M(summaries[index])); err != nil {
				return nil, fmt.Errorf("%s: %w", control.FormatShardGroup(index), err)
			}
		}
		return summaries, nil
	}
}

// describeDelay names the shard that a pending attempt waits for.
func (f *summaryFetcher) describeDelay() error {
	for index := range f.downloads {
		name := control.FormatShardGroup(index)
		switch receivedSize, totalSize := f.downloads[index].getProgress(); {
		case totalSize == 0:
			return cmp.Or(f.lastErr, fmt.Errorf("%s: its replicas have not answered yet", name))
		case receivedSize < totalSize && (receivedSize > 0 || f.lastErr == nil):
			return fmt.Errorf("%s: %d of %d bytes have arrived", name, receivedSize, totalSize)
		}
	}
	return cmp.Or(f.lastErr, errors.New("the shards: their checkpoints are being compared"))
}

// fetchSummaries is one attempt. It ends when the round leaves the phase of state.
func (d *driver) fetchSummaries(ctx context.Context, state *State, route protocol.Route, downloads []download) fetchResult {
	cursor := state.getCursor()
	ctx, cancel := d.limitToPhase(ctx, cursor.Round, cursor.Phase)
	defer cancel()
	encodings := make([][]byte, len(downloads))
	return fetchResult{encodings, forEachShard(state, func(index int) (err error) {
		if encodings[index], err = d.fetchSummary(ctx, state, route, index, &downloads[index]); route == control.RouteTickets {
			return err
		}
		// The verification follows the fetch, so that it notices any loss that has affected the answer.
		// It also runs after a failure, which a loss can cause.
		return cmp.Or(err, d.verifyShard(ctx, index))
	})}
}

// fetchSummary returns the encoding on whose descriptor a majority of the shard's replicas agree. Each computes it from its
// own copy of the log. Tickets are signed, so they need no majority.
func (d *driver) fetchSummary(ctx context.Context, state *State, route protocol.Route, shardIndex int, target *download) ([]byte, error) {
	group, members := control.FormatShardGroup(shardIndex), state.listActiveShards()[shardIndex]
	quorum := len(members)/2 + 1
	if route == control.RouteTickets {
		quorum = 1
	}
	descriptor, agreeing, err := fetchFromQuorum(ctx, members, quorum, func(ctx context.Context, member replica.Member) (*control.Descriptor, error) {
		return callReplica(ctx, d.monitor, group, member.PeerAddress, func(ctx context.Context, path control.Group) (*control.Descriptor, error) {
			return path.GetDescriptor(ctx, route, state.bundle.Version)
		})
	})
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(members), func(member replica.Member) bool { return slices.Contains(agreeing, member) })
	return target.fetchEncoding(ctx, descriptor, d.monitor.listRangeSources(group, append(agreeing, others...)))
}

// fetchFromQuorum asks all members at once. It returns as soon as quorum of them have given one descriptor, and lists
// those in the order of their answers.
func fetchFromQuorum(ctx context.Context, members []replica.Member, quorum int,
	fetch func(context.Context, replica.Member) (*control.Descriptor, error),
) (control.Descriptor, []replica.Member, error) {
	type reply struct {
		member     replica.Member
		descriptor *control.Descriptor
		err        error
	}
	replies := make(chan reply, len(members))
	for _, member := range members {
		go func() {
			// Not canceled on return: that would close the connections of the slower replicas.
			descriptor, err := fetch(ctx, member)
			replies <- reply{member, descriptor, err}
		}()
	}
	agreeing, failure := map[control.Descriptor][]replica.Member{}, errors.New("the replicas disagree")
	for range members {
		next := <-replies
		if next.err != nil {
			failure = next.err
			continue
		}
		descriptor := *next.descriptor
		if agreeing[descriptor] = append(agreeing[descriptor], next.member); len(agreeing[descriptor]) >= quorum {
			return descriptor, agreeing[descriptor], nil
		}
	}
	return control.Descriptor{}, nil, failure
}
