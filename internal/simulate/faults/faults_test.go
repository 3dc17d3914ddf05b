package faults

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/simulate/servers"
)

// startRound returns an injector in round 1 whose committee is the meters 0 to 99.
func startRound(t *testing.T, faults string) *Injector {
	t.Helper()
	parsed, err := scenario.Parse([]byte("online_count = 600\nfaults = [" + faults + "]"))
	if err != nil {
		t.Fatal(err)
	}
	injector := NewInjector(t.Context(), Config{Scenario: parsed, Cluster: new(servers.Cluster), Logf: t.Logf})
	injector.StartRound(1, 1)
	injector.ObserveProgress(scenario.PhaseModelFetch, 1)
	event := load.Event{Kind: load.EventCommittee}
	for id := range identity.MeterID(lattice.CommitteeSize) {
		event.Committee = append(event.Committee, id)
	}
	injector.HandleEvent(event)
	return injector
}

func TestCommitteeLossStartsAtItsProgressAndSparesMembersThatAnswered(t *testing.T) {
	injector := startRound(t, `{ round = 1, phase = "decrypt", progress = 0.3, action = "committee_loss", fraction = 0.3 }`)
	const answeredCount = 12 // 0.3 of the quorum of 39, rounded up
	f := injector.faults[0]
	for id := range identity.MeterID(answeredCount) {
		if f.state != stateWaiting {
			t.Fatalf("the fault started after %d releases", id)
		}
		injector.HandleEvent(load.Event{Kind: load.EventMessage, MeterID: id, MessageKind: protocol.KindRelease})
	}
	if len(f.meterIDs) != 30 || slices.Min(f.meterIDs) < answeredCount {
		t.Errorf("the fault took the members %v, expected 30 from %d on", f.meterIDs, answeredCount)
	}
	if err := injector.EndRound(); err != nil || f.state != stateEnded {
		t.Errorf("after the round the fault has state %v and error %v", f.state, err)
	}
}

func TestMessagesOfPausedMembersCountOnceThePauseEnds(t *testing.T) {
	injector := startRound(t, `
		{ round = 1, phase = "decrypt", action = "pause", target = "key_holders" },
		{ round = 1, phase = "decrypt", progress = 0.5, action = "committee_loss", fraction = 0.1 }`)
	injector.HandleEvent(load.Event{Kind: load.EventMessage, MessageKind: protocol.KindFetchQuorum})
	for id := range identity.MeterID(lattice.AgreementQuorum) {
		injector.HandleEvent(load.Event{Kind: load.EventMessage, MeterID: id, MessageKind: protocol.KindRelease})
	}
	if state := injector.faults[1].state; state != stateWaiting {
		t.Fatalf("faults[1] has state %v during the pause, expected it to wait", state)
	}
	injector.endFault(injector.faults[0])
	if summary := injector.Close(); len(summary.NeverStarted) > 0 {
		t.Errorf("the faults %v never started", summary.NeverStarted)
	}
}

func TestHistoryHasThePeerOfAPartition(t *testing.T) {
	injector, directory := startRound(t, `{ round = 1, phase = "upload", action = "partition", target = "key_holders", fraction = 0.7, peer = "meters" }`), t.TempDir()
	var err error
	if injector.History, err = history.Create(directory, history.DriverPart); err != nil {
		t.Fatal(err)
	}
	injector.ObserveProgress(scenario.PhaseUpload, 1)
	injector.Close()
	var peers []string
	err = errors.Join(injector.History.Close(), history.Read(directory, history.DriverPart, func(record *history.Record) error {
		peers = append(peers, record.Fault.Peer)
		return nil
	}))
	if err != nil || !slices.Equal(peers, []string{"meters"}) {
		t.Errorf("the history has the peers %q with error %v, expected meters", peers, err)
	}
}

func TestQuorumMinusOneCountsEarlierLosses(t *testing.T) {
	injector := startRound(t, `
		{ round = 1, phase = "model_fetch", action = "committee_loss", fraction = 0.1 },
		{ round = 1, phase = "close", action = "committee_loss", remaining = "quorum_minus_one" }`)
	injector.HandleEvent(load.Event{Kind: load.EventAttestation})
	lost := slices.Concat(injector.faults[0].meterIDs, injector.faults[1].meterIDs)
	slices.Sort(lost)
	if count := len(slices.Compact(lost)); len(injector.faults[0].meterIDs) != 10 || count != 41 {
		t.Errorf("the faults took %d and in all %d members, expected 10 and 41", len(injector.faults[0].meterIDs), count)
	}
}

func TestSummaryNamesFaultsThatNeverStarted(t *testing.T) {
	injector := startRound(t, `
		{ round = 1, phase = "upload", progress = 0.5, action = "committee_loss" },
		{ round = 1, phase = "upload", progress = 0.9, action = "committee_loss" }`)
	injector.ObserveProgress(scenario.PhaseUpload, 0.8)
	if summary := injector.Close(); summary.StartedCounts[1] != 1 || !slices.Equal(summary.NeverStarted, []int{1}) {
		t.Errorf("summary is %+v, expected that only faults[0] started", summary)
	}
}

func TestRandomFaultsAreSeededAndTolerable(t *testing.T) {
	const roundCount = 200
	drawn := DrawRandom(1, roundCount)
	if !reflect.DeepEqual(drawn, DrawRandom(1, roundCount)) || reflect.DeepEqual(drawn, DrawRandom(2, roundCount)) {
		t.Error("the faults are not a function of the seed")
	}
	serverFaultCounts := map[int]int{}
	for _, fault := range drawn {
		if fault.Target.IsServer() {
			serverFaultCounts[fault.Round]++
		}
	}
	for _, fault := range drawn {
		if fault.Permanent || LosesDisk(fault) && (serverFaultCounts[fault.Round] > 1 || fault.SnapshotRound > fault.Round) {
			t.Errorf("fault %+v may prevent its round", fault)
		}
	}
	if len(serverFaultCounts) != roundCount {
		t.Errorf("%d of %d rounds have a server fault", len(serverFaultCounts), roundCount)
	}
}
