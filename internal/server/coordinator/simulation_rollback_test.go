package coordinator

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine/machinetest"
)

// rollbackSimulation runs the real numbering and loss detection on three skewed clocks, while the coordinator and its
// shard return with old disks. It sets the phases of a round directly, and models the shard by its comparison.
type rollbackSimulation struct {
	*clockFixture
	random   machinetest.Random
	coverage machinetest.Coverage

	trueTime, termStart time.Time
	clockOffsets        []time.Duration // the leader's first
	sampleCount         int             // of the followers' clocks
	doubtedVersion      protocol.RoundID
	shard               control.Comparison
	copies              []diskCopy

	// These never roll back.
	lastVersion  protocol.RoundID
	uploadRounds []protocol.RoundID
}

type diskCopy struct {
	coordinator []byte
	shard       control.Comparison
}

func TestSimulationWithRollbacksAndSkewedClocks(t *testing.T) {
	machinetest.RunSeeds(t, func(random machinetest.Random, coverage machinetest.Coverage) {
		s := &rollbackSimulation{clockFixture: newClockFixture(t), random: random, coverage: coverage}
		s.taskPolicy.DrawInterval, s.remainingRoundCount, s.trueTime = time.Minute, control.Unlimited, s.observed.now
		s.taskPolicy.MaxRound = 1 << 20
		for _, maxOffset := range []time.Duration{3 * time.Second, 3 * time.Second, 3 * time.Second << random.IntN(13)} {
			s.clockOffsets = append(s.clockOffsets, time.Duration(random.Int64N(int64(2*maxOffset)))-maxOffset)
		}
		s.electLeader()
		for range 500 {
			s.injectFault()
			s.step()
		}
		s.sampleCount = 2
		for stepCount, roundCount := 0, len(s.uploadRounds); len(s.uploadRounds) == roundCount; stepCount++ {
			require(stepCount < 1000, "no progress at %v", s.getCursor())
			s.step()
		}
	}, "rollbacks", "renumbered versions", "replaced rounds", "forgotten directives", "forgotten receipts")
}

func (s *rollbackSimulation) electLeader() {
	s.random.Shuffle(len(s.clockOffsets), func(a, b int) { s.clockOffsets[a], s.clockOffsets[b] = s.clockOffsets[b], s.clockOffsets[a] })
	s.termStart, s.sampleCount, s.observed.hasComparedShard = s.trueTime, 1+s.random.IntN(2), false
}

func (s *rollbackSimulation) injectFault() {
	switch draw := s.random.Float64(); {
	case draw < 0.05 && s.task != nil:
		s.copies = append(s.copies, diskCopy{wire.Marshal(s.State), s.shard})
	case draw < 0.08 && len(s.copies) > 0:
		old := s.copies[max(len(s.copies)-1-s.random.IntN(3), 0)]
		s.State = newState(s.authority)
		requireNoError(wire.Unmarshal(old.coordinator, s.State))
		if s.doubtedVersion = s.bundle.Version; s.random.DrawEvent(0.7) {
			s.shard = old.shard
		}
		s.coverage["rollbacks"]++
		s.electLeader()
	case draw < 0.12:
		s.electLeader()
	case draw < 0.15 && len(s.uploadRounds) > 0: // a meter presents its last receipt
		if round := slices.Max(s.uploadRounds); s.shard.Round != 0 && !slices.Contains(s.shard.UploadRounds, round) {
			s.shard.MissingReceiptRound = round
		}
	}
}

func (s *rollbackSimulation) step() {
	s.trueTime = s.trueTime.Add(time.Duration(s.random.IntN(1000)) * time.Millisecond)
	var peerOffsets []time.Duration
	for _, offset := range s.clockOffsets[1:][:s.sampleCount] {
		peerOffsets = append(peerOffsets, offset-s.clockOffsets[0])
	}
	s.observed.now, s.observed.termStart = s.trueTime.Add(s.clockOffsets[0]), s.termStart.Add(s.clockOffsets[0])
	s.observed.clock, s.observed.mayHaveForgottenSteps = newClockOfPeers(3, peerOffsets...), s.bundle.Version == s.doubtedVersion

	previous := *s.State
	switch draw := s.random.Float64(); {
	case draw < 0.2:
		s.compareShard()
	case draw < 0.4:
		s.sendDirective()
	default:
		s.advanceRound()
	}
	s.haltReason = ""
	if version := s.bundle.Version; version != previous.bundle.Version {
		require(version > s.lastVersion, "version %v is published after %v", version, s.lastVersion)
		medianTime := s.trueTime.Add(slices.Sorted(slices.Values(s.clockOffsets))[1])
		require(!s.taskPolicy.GetRoundTime(version.GetNumber()).After(medianTime), "version %v is ahead of a majority's clocks", version)
		s.lastVersion = version
	}
	if opened := s.lastOpenedRound; opened != previous.lastOpenedRound {
		require(getMinDraw(s.taskPolicy, opened) > getMinDraw(s.taskPolicy, previous.lastOpenedRound), "round %v has a used draw", opened)
	}
}

func (s *rollbackSimulation) sendDirective() {
	if s.bundle.Version > s.shard.Round || s.bundle.Version == s.shard.Round && s.revision > s.shard.Revision {
		s.shard.Round, s.shard.Revision = s.bundle.Version, s.revision
	}
}

func (s *rollbackSimulation) compareShard() {
	comparison := s.shard
	comparison.UploadRounds = slices.DeleteFunc(slices.Clone(comparison.UploadRounds), func(round protocol.RoundID) bool { return round < s.bundle.Version })
	if !s.isBehind(&comparison) {
		s.observed.hasComparedShard = true
		return
	}
	require(s.doubtedVersion != 0, "%v is behind its shard without a rollback", s.getCursor())
	loss, err := s.newOwnLoss([]*control.Comparison{&comparison}, s.observed)
	if err != nil {
		return
	}
	var forgotten []protocol.RoundID
	if s.hasForgottenDirective(&comparison) {
		forgotten = comparison.UploadRounds
		s.coverage["forgotten directives"]++
	}
	if s.hasForgottenReceipt(&comparison) {
		forgotten = append(forgotten, comparison.MissingReceiptRound)
		s.coverage["forgotten receipts"]++
	}
	requireNoError(loss.Apply(s.State, nil))
	require(s.haltReason != "" && !s.isBehind(&comparison), "the loss at %v does not halt, or is found again", s.getCursor())
	for _, round := range forgotten {
		index, isListed := s.searchHistory(round)
		require(isListed && s.history[index].Outcome == control.Unknown, "the forgotten round %v is not listed as unknown", round)
	}
}

func (s *rollbackSimulation) advanceRound() {
	next := new(planner).chooseTransition(s.State, &s.observed)
	switch {
	case next.command != nil || s.round.phase == protocol.PhaseIdle:
	case len(s.round.checkpoints) == 0:
		require(!slices.Contains(s.uploadRounds, s.bundle.Version), "round %v opens its uploads again", s.bundle.Version)
		s.sendDirective()
		s.uploadRounds, s.shard.UploadRounds = append(s.uploadRounds, s.bundle.Version), append(slices.Clip(s.shard.UploadRounds), s.bundle.Version)
		s.round.checkpoints = []shardCheckpoint{{Checkpoint: control.Checkpoint{ReceiptBitmap: []byte{1}}}}
	default:
		next.command = s.newFinish(control.Published, "")
	}
	if s.applyTransition(next) != "" {
		return
	}
	switch next.command.(type) {
	case *renumberBundle:
		s.coverage["renumbered versions"]++
	case *replaceCommittee:
		s.coverage["replaced rounds"]++
	}
}
