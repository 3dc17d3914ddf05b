package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// followerEvidenceInterval replaces [pollInterval] on a follower.
const followerEvidenceInterval = 250 * time.Millisecond

// evidenceCollector holds the evidence of one round's uploads. Every replica of the coordinator has one, because the
// machine that fails with a shard's replica may also be the leader's.
type evidenceCollector struct {
	round          protocol.RoundID
	hasSeenOpening bool

	mutex         sync.Mutex
	openingTime   time.Time                    // of the first poll, with hasSeenOpening
	shards        []map[string]*evidenceSource // by peer address
	counts        pendingCounts
	nextCountTime time.Time
}

func newEvidenceCollector(state *State, hasSeenOpening bool) *evidenceCollector {
	c := &evidenceCollector{round: state.bundle.Version, hasSeenOpening: hasSeenOpening}
	for range state.listActiveShards() {
		c.shards = append(c.shards, map[string]*evidenceSource{})
	}
	return c
}

// addSource returns the source of a replica that the collector did not have, or else nil.
func (c *evidenceCollector) addSource(shardIndex int, peerAddress string, now time.Time) *evidenceSource {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.shards[shardIndex][peerAddress] != nil {
		return nil
	}
	if c.hasSeenOpening && c.openingTime.IsZero() {
		c.openingTime = now
	}
	c.shards[shardIndex][peerAddress] = newEvidenceSource(now, c.hasSeenOpening)
	return c.shards[shardIndex][peerAddress]
}

// addCounts adds the meters of the uploads to shards. Their number is unknown while a serving replica has no current report. The collector may be nil.
func (c *evidenceCollector) addCounts(shards *shardTotals, state *State, now time.Time) {
	if state.round.phase != protocol.PhaseUpload {
		return
	}
	if c == nil || c.round != state.bundle.Version {
		shards.pending.uploadCount += unknownCounts.uploadCount
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !now.Before(c.nextCountTime) {
		c.counts, c.nextCountTime = pendingCounts{}, now
		for index, sources := range c.shards {
			var receipts protocol.Bitmap
			if index < len(state.round.checkpoints) {
				receipts = state.round.checkpoints[index].ReceiptBitmap
			}
			counts, meterCount := countEvidence(slices.Collect(maps.Values(sources)), receipts, now)
			c.counts.add(counts)
			c.nextCountTime = c.nextCountTime.Add(time.Duration(meterCount) * countTimePerMeter)
		}
	}
	shards.pending.add(c.counts)
	for _, group := range shards.available {
		// A replica has seen the start of any absence that may still last if it has run since the opening, or for maxAbsenceLength.
		shards.pending.addFinishedMeters(group.Replicas, min(now.Sub(c.openingTime)-pollTimeout, maxAbsenceLength))
		index, _ := control.ParseShardGroup(group.Name)
		for _, member := range group.Replicas {
			if source := c.shards[index][member.PeerAddress]; member.IsServing && (source == nil || !source.isCurrent(now)) {
				shards.pending.uploadCount += unknownCounts.uploadCount
			} else if member.IsServing && member.IsLeader { // a follower may trail the uploads
				shards.missingTicketHolderIDs = append(shards.missingTicketHolderIDs, source.latest.MissingTicketHolderIDs...)
			}
		}
	}
}

// collectEvidence polls the shards' replicas during the uploads of each round, until ctx is done.
func (s *Service) collectEvidence(ctx context.Context) {
	for previous := (protocol.Cursor{}); ctx.Err() == nil; {
		state, superseded := s.state.Get()
		switch cursor := state.getCursor(); {
		case !s.getLog().GetStatus().Serving: // the state may be outdated
			previous = protocol.Cursor{}
		case cursor.Phase == protocol.PhaseUpload:
			s.collectRoundEvidence(ctx, newEvidenceCollector(state, previous.Round == cursor.Round))
			continue
		default:
			previous = cursor
		}
		waitForChange(ctx, superseded, followerEvidenceInterval)
	}
}

// collectRoundEvidence returns when the collector's uploads have ended, or ctx is done.
func (s *Service) collectRoundEvidence(ctx context.Context, c *evidenceCollector) {
	var polls sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	s.evidence.Store(c)
	for ctx.Err() == nil {
		state, superseded := s.state.Get()
		if state.getCursor() != (protocol.Cursor{Round: c.round, Phase: protocol.PhaseUpload}) {
			break
		}
		for index, members := range state.listActiveShards() {
			for _, member := range members {
				if source := c.addSource(index, member.PeerAddress, time.Now()); source != nil {
					polls.Go(func() { s.pollEvidence(ctx, c, source, control.FormatShardGroup(index), member.PeerAddress) })
				}
			}
		}
		waitForChange(ctx, superseded, time.Minute)
	}
	s.evidence.Store(nil)
	cancel()
	polls.Wait()
}

// pollEvidence polls one replica until ctx is done. Only the leader knows other paths than the direct one.
func (s *Service) pollEvidence(ctx context.Context, c *evidenceCollector, source *evidenceSource, group, peerAddress string) {
	for directMonitor := (&monitor{peers: s.peers}); ctx.Err() == nil; {
		paths, minDelay := directMonitor, followerEvidenceInterval
		if leader := s.driver.Load(); leader != nil {
			paths, minDelay = leader.monitor, pollInterval
		}
		evidence, err := callReplica(ctx, paths, group, peerAddress, func(ctx context.Context, path control.Group) (*control.UploadEvidence, error) {
			return path.GetUploadEvidence(ctx, c.round)
		})
		c.mutex.Lock()
		delay := source.recordPoll(time.Now(), evidence, err, minDelay)
		c.mutex.Unlock()
		waitForChange(ctx, nil, delay)
	}
}
