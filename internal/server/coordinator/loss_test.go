package coordinator

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/server/machine/machinetest"
)

var testLoss = replica.StateLoss{MemberIDs: []uint64{1, 2}, Incarnations: []uint64{11, 12}}

// newOpenState returns a state with one shard in the upload phase of round 1.5.
func newOpenState() *State {
	s := newState(identity.PublicKey{})
	s.task, s.bundle.Version, s.shards = protocoltest.NewTask(1), protocol.NewRoundID(1, 5), make([][]replica.Member, 1)
	s.round = roundState{phase: protocol.PhaseUpload, shardCount: 1}
	return s
}

func expectVerdict(t *testing.T, s *State, next command, expected protocol.Code) {
	t.Helper()
	if verdict := next.Apply(s, nil); protocol.GetCode(verdict) != expected {
		t.Fatalf("the verdict of %T is %v, expected code %d", next, verdict, expected)
	}
}

func TestShardLossRefusesOneRound(t *testing.T) {
	s, comparison := newOpenState(), &control.Comparison{Losses: []replica.StateLoss{testLoss}}
	loss := s.findShardLoss(0, comparison)
	expectVerdict(t, s, loss, 0)
	expectVerdict(t, s, loss, protocol.Conflict)
	if len(s.history) != 1 || s.history[0].Outcome != control.Refused || !strings.Contains(s.history[0].Reason, "shard-0 lost") {
		t.Errorf("the history is %+v, expected one refusal", s.history)
	}
	if repeated := s.findShardLoss(0, comparison); repeated != nil {
		t.Errorf("the same loss is found again: %+v", repeated)
	}
}

func TestCheckpointAdvancesOnlyFromTheVerifiedOne(t *testing.T) {
	s := newOpenState()
	newAdvance := func(sequence uint64, bitmap byte) command {
		return &advanceCheckpoint{inRound{s.bundle.Version}, 0, shardCheckpoint{control.Checkpoint{RosterCount: 8, ReceiptBitmap: []byte{bitmap}}, sequence}}
	}
	expectVerdict(t, s, newAdvance(1, 0b111), 0)
	expectVerdict(t, s, newAdvance(1, 0b1111_1000), protocol.Conflict)
	expectVerdict(t, s, newAdvance(3, 0b1111), protocol.Conflict)
	if count := s.round.countReceipts(); count != 3 {
		t.Errorf("the checkpoint has %d receipts, expected 3", count)
	}
}

func TestExtensionsRebuildTheCheckpointFromFourBytesPerReceipt(t *testing.T) {
	const batchSize = 7
	s, next := newOpenState(), control.Checkpoint{RosterCount: protocoltest.RosterSize}
	emptySize := wire.MeasureSize(s.newExtension(0, next))
	for batch := range slices.Chunk(machinetest.NewRandom(1).Perm(next.RosterCount), batchSize) {
		for _, index := range batch {
			next.ReceiptBitmap = append(next.ReceiptBitmap, make([]byte, max(index/8+1-len(next.ReceiptBitmap), 0))...)
			next.ReceiptBitmap[index/8] |= 1 << (index % 8)
		}
		extension := s.newExtension(0, next)
		expectVerdict(t, s, extension, 0)
		expectVerdict(t, s, extension, protocol.Conflict)
		if stored := s.round.getCheckpoint(0).Checkpoint; !reflect.DeepEqual(stored, next) || wire.MeasureSize(extension) != emptySize+4*len(batch) {
			t.Fatalf("an entry of %d bytes for %d receipts stored %+v, expected %+v", wire.MeasureSize(extension), len(batch), stored, next)
		}
	}
}

func TestSealedCheckpointIsFinal(t *testing.T) {
	s := newOpenState()
	newAdvance := func(sequence uint64, bitmap byte) command {
		checkpoint := control.Checkpoint{Phase: protocol.PhaseSeal, RosterCount: 8, ReceiptBitmap: []byte{bitmap}}
		return &advanceCheckpoint{inRound{s.bundle.Version}, 0, shardCheckpoint{checkpoint, sequence}}
	}
	expectVerdict(t, s, newAdvance(1, 0b11), 0)
	expectVerdict(t, s, newAdvance(2, 0b111), protocol.Conflict)
	if s.findShardLoss(0, &control.Comparison{IsReopened: true}) == nil {
		t.Error("a reopened round is no loss")
	}
}

func TestChangeOfPublishedReceiptsIsRecordedOnce(t *testing.T) {
	published := newOpenState().bundle.Version
	for name, test := range map[string]struct {
		comparison control.Comparison
		isLoss     bool
	}{
		"unchanged":        {control.Comparison{LastSealedRound: published, LastSealedReceiptCount: 2}, false},
		"a later round":    {control.Comparison{LastSealedRound: published + 1, LastSealedReceiptCount: 7}, false},
		"more receipts":    {control.Comparison{LastSealedRound: published, LastSealedReceiptCount: 3}, true},
		"fewer receipts":   {control.Comparison{LastSealedRound: published, LastSealedReceiptCount: 1}, true},
		"the seal is lost": {control.Comparison{LastSealedRound: published - 1, LastSealedReceiptCount: 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOpenState()
			s.round.checkpoints = []shardCheckpoint{{control.Checkpoint{Phase: protocol.PhaseSeal, RosterCount: 2, ReceiptBitmap: []byte{0b11}}, 1}}
			expectVerdict(t, s, s.newFinish(control.Published, ""), 0)
			loss := s.findShardLoss(0, &test.comparison)
			if (loss != nil) != test.isLoss {
				t.Fatalf("the loss is %+v, expected one: %v", loss, test.isLoss)
			} else if loss != nil {
				expectVerdict(t, s, loss, 0)
			}
			if repeated := s.findShardLoss(0, &test.comparison); repeated != nil {
				t.Errorf("the same loss is found again: %+v", repeated)
			}
		})
	}
}

func TestOwnLossEndsTheOpenRoundOnlyThroughItsRecord(t *testing.T) {
	s, shardRound := newOpenState(), protocol.NewRoundID(1, 9)
	expectVerdict(t, s, &noteOwnLoss{testLoss}, 0)
	expectVerdict(t, s, s.newFinish(control.Published, ""), protocol.Unavailable)
	expectVerdict(t, s, s.prepareOwnLoss(&control.Comparison{Round: shardRound}), 0)
	expectVerdict(t, s, &noteOwnLoss{testLoss}, 0) // another member's proposal
	if s.bundle.Version <= shardRound || s.history[0].Outcome != control.Unknown || len(s.losses.own) > 0 {
		t.Errorf("version %v, history %+v and pending losses %v; expected an unknown outcome and a version above %v", s.bundle.Version, s.history, s.losses.own, shardRound)
	}
}

func TestLossThatTheClockCannotPassNeedsANewTask(t *testing.T) {
	for name, test := range map[string]struct {
		comparison     control.Comparison
		isTaskReleased bool
	}{
		"a later task":                  {control.Comparison{Round: protocol.NewRoundID(2, 3)}, false},
		"a released task":               {control.Comparison{Round: protocol.NewRoundID(1, 9)}, true},
		"a receipt from the far future": {control.Comparison{Round: protocol.NewRoundID(1, 5), MissingReceiptRound: protocol.NewRoundID(2, 0) - 1}, false},
	} {
		s := newOpenState()
		s.round, s.task.Policy.IsVersion4 = roundState{}, test.isTaskReleased
		loss := s.prepareOwnLoss(&test.comparison)
		expectVerdict(t, s, loss, 0)
		if s.haltReason == "" || !strings.Contains(loss.describe(), "operator task") || s.mayPublishTask(s.task) || s.isBehind(&test.comparison) {
			t.Errorf("%s: halt reason %q and loss %+v; expected one record that halts and asks for a later task", name, s.haltReason, loss)
		}
	}
}

func TestOwnLossLeavesOutcomesUnknownAndHaltsTraining(t *testing.T) {
	for name, test := range map[string]struct {
		phase                           protocol.Phase
		uploadRoundCount, expectedCount int
	}{
		"a round before its uploads":     {protocol.PhaseCheckIn, 0, 1},
		"the open round":                 {protocol.PhaseUpload, 1, 1},
		"the open round and later ones":  {protocol.PhaseUpload, 4, 4},
		"rounds after an idle state":     {protocol.PhaseIdle, 2, 2},
		"only changes by an operator":    {protocol.PhaseIdle, 0, 0},
		"more rounds than the history's": {protocol.PhaseUpload, maxHistoryCount + 1, maxHistoryCount + 1},
	} {
		t.Run(name, func(t *testing.T) {
			const spacing = 24
			s := newOpenState()
			s.round.phase, s.task.Policy.SigningUnixNano = test.phase, time.Now().Add(-24*time.Hour).UnixNano()
			firstRound, comparison := s.bundle.Version, &control.Comparison{Round: s.bundle.Version, Revision: 9}
			for range test.uploadRoundCount {
				comparison.UploadRounds, comparison.Round = append(comparison.UploadRounds, comparison.Round), comparison.Round+spacing
			}
			loss := s.prepareOwnLoss(comparison)
			expectVerdict(t, s, loss, 0)
			expectVerdict(t, s, loss, protocol.Conflict)
			if len(s.history) != min(test.expectedCount, maxHistoryCount) || s.spending.UploadRoundCount != test.expectedCount {
				t.Fatalf("the history has %d rounds and the spending is %+v, expected %d rounds", len(s.history), s.spending, test.expectedCount)
			}
			for index, summary := range s.history {
				if expected := firstRound + protocol.RoundID(spacing*(test.expectedCount-len(s.history)+index)); summary.Round != expected || summary.Outcome != control.Unknown {
					t.Fatalf("the summary is %+v, expected round %v with an unknown outcome", summary, expected)
				}
			}
			if explanation := s.explainMissingEvidence(firstRound); !strings.Contains(explanation, "is unknown") {
				t.Errorf("the explanation is %q, expected an unknown outcome", explanation)
			}
			expectVerdict(t, s, &openRound{inRound{s.bundle.Version}}, protocol.Conflict)
			expectVerdict(t, s, &setRemainingRoundCount{Count: control.Unlimited}, 0)
			if blockingReason := s.findBlockingReason(); strings.Contains(blockingReason, "resume") {
				t.Errorf("the blocking reason after `operator resume` is %q", blockingReason)
			}
		})
	}
}

// Both groups have returned with disks from before the uploads of round 1.3.
func TestReceiptOfAForgottenRoundIsRecordedOnceForEachGroup(t *testing.T) {
	forgotten := protocol.NewRoundID(1, 3)
	for name, prepare := range map[string]func(*State){
		"the version is older":       func(s *State) { s.round, s.bundle.Version = roundState{}, forgotten-1 },
		"an earlier round is sealed": func(s *State) { s.round.phase, s.bundle.Version = protocol.PhaseSeal, forgotten-1 },
		"the round is in check-in":   func(s *State) { s.round.phase, s.bundle.Version = protocol.PhaseCheckIn, forgotten },
		"the number was skipped":     func(s *State) { s.round = roundState{} },
		"the round was replaced": func(s *State) {
			s.history = []control.RoundSummary{{Round: forgotten, Outcome: control.Unknown, Reason: control.RestartReason}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOpenState()
			prepare(s)
			comparison := &control.Comparison{Round: s.bundle.Version, MissingReceiptRound: forgotten}
			expectVerdict(t, s, s.prepareOwnLoss(comparison), 0)
			index, isListed := s.searchHistory(forgotten)
			if !isListed || s.history[index].Outcome != control.Unknown || s.haltReason == "" || s.round.phase != protocol.PhaseIdle {
				t.Errorf("the history is %+v at %v, expected a halt after the unknown round %v", s.history, s.getCursor(), forgotten)
			}
			expectUnknownSpending(t, s)
			expectVerdict(t, s, s.findShardLoss(0, comparison), 0)
			if repeated := s.findShardLoss(0, comparison); repeated != nil || s.isBehind(comparison) {
				t.Errorf("the same loss is found again: %+v", repeated)
			}
			s.bundle.Version, comparison.MissingReceiptRound = protocol.NewRoundID(2, 80), protocol.NewRoundID(2, 8)
			if s.findShardLoss(0, comparison) == nil || !s.isBehind(comparison) {
				t.Error("the recorded loss hides one in the next task")
			}
		})
	}
}

// The coordinator knows of the round's uploads, so its account is complete.
func TestReopenedShardThatLacksAReceiptKeepsTheSpendingKnown(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	comparison := &control.Comparison{IsReopened: true, IsRoundLost: true, MissingReceiptRound: s.bundle.Version}
	if s.isBehind(comparison) {
		t.Error("isBehind is true, expected only a loss of the shard")
	}
	if requireNoError(s.findShardLoss(0, comparison).Apply(s, nil)); s.spending.HasUnknownTasks {
		t.Errorf("the spending is %+v, expected no unknown tasks", s.spending)
	}
}

func TestReceiptOfAKnownRoundProvesOnlyTheShardsLoss(t *testing.T) {
	s, comparison := newOpenState(), &control.Comparison{MissingReceiptRound: protocol.NewRoundID(1, 3)}
	s.history = []control.RoundSummary{{Round: comparison.MissingReceiptRound, Outcome: control.Abandoned, ReceiptCount: 1}}
	if loss := s.findShardLoss(0, comparison); loss == nil || s.isBehind(comparison) {
		t.Errorf("the shard's loss is %+v and isBehind is %t, expected only the former", loss, s.isBehind(comparison))
	}
}

// A retry may arrive after the round that it allowed has opened, or after another operator's request.
func TestRepeatedOperatorRequestHasNoEffect(t *testing.T) {
	schedule := control.DefaultSchedule
	schedule.RoundInterval++
	for name, requests := range map[string][2]command{
		"resume":   {&setRemainingRoundCount{Count: control.Unlimited}, &setRemainingRoundCount{Count: 0}},
		"pause":    {&setRemainingRoundCount{Count: 0}, &setRemainingRoundCount{Count: 2}},
		"schedule": {&setSchedule{schedule}, &setSchedule{control.DefaultSchedule}},
		"weather":  {&queueWeather{[]byte{1}}, &queueWeather{[]byte{2}}},
		"shard":    {&setMembers{"shard-0", []replica.Member{{ID: 1}}}, &setMembers{"shard-0", []replica.Member{{ID: 2}}}},
	} {
		t.Run(name, func(t *testing.T) {
			m := machine.New(newDefinition(identity.PublicKey{}), func(*State) {})
			apply := func(index int) {
				requireNoError(m.Apply(append(m.Encode(&operatorRequest{uint64(index + 1)}), m.Encode(requests[index])...)))
			}
			apply(0)
			apply(1)
			expected := m.Snapshot()
			requireNoError(m.Restore(expected))
			if apply(0); !bytes.Equal(m.Snapshot(), expected) {
				t.Error("the repetition has changed the state")
			}
		})
	}
}

func TestLossesAndCheckpointsSurviveASnapshot(t *testing.T) {
	s := newState(identity.PublicKey{})
	s.round.checkpoints = []shardCheckpoint{{control.Checkpoint{RosterCount: 2, ReceiptBitmap: []byte{3}}, 1}}
	s.losses = lossLedger{[]control.LossRecord{{Group: "shard-0"}}, []replica.StateLoss{testLoss}, []replica.StateLoss{testLoss}, 4, []int{2}, 3}
	restored := newState(identity.PublicKey{})
	requireNoError(wire.Unmarshal(wire.Marshal(s), restored))
	if restored.round.countReceipts() != 2 || len(restored.losses.records) != 1 || !restored.losses.isReported(&testLoss) || len(restored.losses.own) != 1 || restored.losses.firstKnownRound != 3 ||
		!restored.losses.contradictsPublication(0, new(control.Comparison)) {
		t.Errorf("the restored state has the checkpoints %+v and the losses %+v", restored.round.checkpoints, restored.losses)
	}
}

func TestLossOfAShardThatWasAddedDuringTheRoundLeavesItOpen(t *testing.T) {
	for _, earlierLosses := range [][]control.LossRecord{nil, {{Group: control.CoordinatorGroup}}} {
		s, comparison := newOpenState(), &control.Comparison{Losses: []replica.StateLoss{testLoss}}
		s.shards, s.losses.records = make([][]replica.Member, 2), earlierLosses
		cursor := s.getCursor()
		if next, err := s.prepareShardLoss(s.findShardLoss(1, comparison), &observations{now: s.task.Policy.GetStartTime().Add(time.Hour)}); err == nil {
			expectVerdict(t, s, next, 0)
		}
		// After a loss of the coordinator, the shard may have had meters, so its loss is recorded after the round.
		if isPending := s.findShardLoss(1, comparison) != nil; s.getCursor() != cursor || isPending != (earlierLosses != nil) {
			t.Errorf("after %d losses, the cursor is %v and isPending is %v, expected %v", len(earlierLosses), s.getCursor(), isPending, cursor)
		}
	}
}
