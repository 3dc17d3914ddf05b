package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
	"blindcohort/internal/wire"
)

// fetchFromShards returns, for every shard of the round, the answer on which a majority of its
// replicas agree. Each replica computes its answer from its own copy of the log.
func fetchFromShards[M wire.Message](ctx context.Context, d *driver, state *State, fetch func(control.Group, context.Context, protocol.RoundID) (M, error)) ([]M, error) {
	shards := state.listActiveShards()
	answers := make([]M, len(shards))
	return answers, forEachShard(state, func(index int) (err error) {
		answers[index], err = fetchFromMajority(ctx, shards[index], func(ctx context.Context, member replica.Member) (M, error) {
			return fetch(d.monitor.getPath(control.FormatShardGroup(index), member.PeerAddress), ctx, state.bundle.Version)
		})
		// The verification follows the fetch, so that it notices any loss that has affected the answer.
		// It also runs after a failure, which a loss can cause.
		return cmp.Or(err, d.verifyShard(ctx, index))
	})
}

// fetchFromMajority asks all members at once, and returns as soon as a majority has given one answer.
func fetchFromMajority[M wire.Message](ctx context.Context, members []replica.Member, fetch func(context.Context, replica.Member) (M, error)) (M, error) {
	type reply struct {
		answer M
		err    error
	}
	replies := make(chan reply, len(members))
	for _, member := range members {
		go func() {
			// Not canceled on return: that would close the connections of the slower replicas.
			ctx, cancel := context.WithTimeout(ctx, pollTimeout)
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
		if len(agreeing) > len(members)/2 {
			return next.answer, nil
		}
	}
	return *new(M), failure
}

// collectRosters fixes the roster and draws the committee from its tickets.
func (d *driver) collectRosters(ctx context.Context, state *State) (command, string) {
	rosters, err := fetchFromShards(ctx, d, state, control.Group.GetRoster)
	if err != nil {
		return nil, fmt.Sprintf("a majority's roster from %v", err)
	}
	committee := protocol.Committee{BundleDigest: state.bundle.Digest(), RosterDigests: make([]wire.Digest, state.round.rangeCount)}
	for shardIndex, roster := range rosters {
		committee.RosterSize += roster.Size
		committee.Tickets = append(committee.Tickets, roster.Tickets...)
		for index, digest := range roster.Digests {
			committee.RosterDigests[shardIndex+index*len(rosters)] = digest
		}
	}
	tickets, minRosterSize := committee.Tickets, state.task.Policy.MinRosterSize
	if committee.RosterSize < minRosterSize || len(tickets) < lattice.CommitteeSize {
		finish := state.newFinish(control.Abandoned, fmt.Sprintf(
			"%d meters checked in with %d committee tickets, and it needs %d and %d; meters are offline, or their privacy budgets are spent",
			committee.RosterSize, len(tickets), minRosterSize, lattice.CommitteeSize))
		finish.Summary.RosterCount = committee.RosterSize
		return finish, ""
	}
	// Privacy holds for any choice. A random one keeps the dealers from sharing a shard or a region.
	rand.Shuffle(len(tickets), func(i, j int) { tickets[i], tickets[j] = tickets[j], tickets[i] })
	committee.Tickets = tickets[:lattice.CommitteeSize]
	verifierCount := len(tickets) * policy.ExpectedVerifierCount / policy.ExpectedKeyHolderCount
	return &fixCommittee{inRound{state.bundle.Version}, committee, verifierCount}, ""
}

// collectSums adds up the sealed shards.
func (d *driver) collectSums(ctx context.Context, state *State) (command, string) {
	sums, err := fetchFromShards(ctx, d, state, control.Group.GetSum)
	if err != nil {
		return nil, fmt.Sprintf("a majority's sum from %v", err)
	}
	parameters := state.round.session.Parameters
	total, contributorCount := parameters.NewSum(), 0
	for index, sum := range sums {
		// The checkpoint is later than the sum, and differs from it if the shard fell back in between.
		if checkpoint := d.getState().round.getCheckpoint(index); checkpoint.Phase != protocol.PhaseSeal || checkpoint.CountReceipts() != sum.ContributorCount {
			return nil, fmt.Sprintf("a sum from %s that matches its sealed checkpoint", control.FormatShardGroup(index))
		}
		parsed, err := parameters.ParseSum(sum.Ciphertext)
		if err != nil {
			return nil, fmt.Sprintf("a valid sum from %s: %v", control.FormatShardGroup(index), err)
		}
		total.Merge(parsed)
		contributorCount += sum.ContributorCount
	}
	if minCount := parameters.MinContributorCount(); contributorCount < minCount {
		finish := state.newFinish(control.Refused, fmt.Sprintf("%d meters uploaded, and the noise needs %d", contributorCount, minCount))
		finish.Summary.ReceiptCount = contributorCount
		return finish, ""
	}
	return &fixSum{inRound{state.bundle.Version}, control.Sum{ContributorCount: contributorCount, Ciphertext: total.Marshal()}}, ""
}
