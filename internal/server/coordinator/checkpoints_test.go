package coordinator

import (
	"net/http"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// newUploadFixture returns a replica whose round is in the upload phase.
func newUploadFixture(t *testing.T) *relayFixture {
	f := newRelayFixture(t)
	f.state.task, f.state.hasVersion5Rules = protocoltest.NewTask(1), true
	f.state.round.phase, f.state.round.shardCount = protocol.PhaseUpload, 1
	return f
}

// addUpload stores a checkpoint with the upload at rosterIndex, and returns its ID.
func (f *relayFixture) addUpload(rosterIndex int) protocol.CheckpointID {
	next := control.Checkpoint{Phase: protocol.PhaseUpload, ReceiptBitmap: protocol.Bitmap(nil).Add(rosterIndex)}
	requireNoError(f.state.newExtension(0, next).Apply(f.state, nil))
	f.publishState()
	return f.state.round.chain.getLatestID()
}

// newPresentation returns the command that records id for the members from firstIndex to endIndex, exclusive.
func newPresentation(round protocol.RoundID, id protocol.CheckpointID, firstIndex, endIndex int) *recordCheckpointIDs {
	command := new(recordCheckpointIDs)
	for index := firstIndex; index < endIndex; index++ {
		command.Presented = append(command.Presented, presentedID{fromMember{inRound{round}, index}, id})
	}
	return command
}

func (f *relayFixture) presentID(id protocol.CheckpointID, firstIndex, endIndex int) {
	requireNoError(newPresentation(f.state.bundle.Version, id, firstIndex, endIndex).Apply(f.state, nil))
}

func (f *relayFixture) expectReceiptCount(expected int) {
	f.t.Helper()
	r := &f.state.round
	if sentCount := r.getStoredCheckpoint(0).SelectAcknowledged().CountReceipts(); sentCount != expected || r.countReceipts() != expected {
		f.t.Errorf("the shard may issue %d receipts and the status counts %d, expected %d", sentCount, r.countReceipts(), expected)
	}
}

func TestReceiptsWaitUntilNoQuorumLacksTheirCheckpoint(t *testing.T) {
	f := newUploadFixture(t)
	first, second := f.addUpload(0), f.addUpload(1)
	const stolenCount = lattice.Threshold - 1 // these may endorse despite their acknowledgments
	blockingCount := lattice.CommitteeSize - policy.Quorum + 1 + stolenCount
	f.presentID(second, 1, blockingCount)
	f.expectReceiptCount(0)
	f.presentID(protocol.CheckpointID{Sequence: second.Sequence}, 0, 1)
	f.expectReceiptCount(0)
	f.presentID(first, 0, blockingCount)
	f.expectReceiptCount(1)
	f.state.round.phase = protocol.PhaseDecrypt
	f.expectReceiptCount(2)
}

func TestTallyIsRefusedToAMemberWithALostCheckpoint(t *testing.T) {
	lost := newUploadFixture(t).addUpload(0)
	f := newUploadFixture(t)
	stored := f.addUpload(1)
	f.state.round.phase, f.state.round.tally = protocol.PhaseEndorse, new(protocol.Tally)
	f.publishState()
	for id, expected := range map[protocol.CheckpointID]int{
		{}: http.StatusOK, stored: http.StatusOK, lost: int(protocol.Closed), {Sequence: 2}: int(protocol.Closed),
	} {
		if response := f.serveRequest(f.newRequest(protocol.KindFetchTally, wire.Marshal(&id))); response.Code != expected {
			t.Errorf("the response to %+v has status %d, expected %d", id, response.Code, expected)
		}
	}
	if f.entryCount != 1 {
		t.Errorf("the member has caused %d log entries, expected one, for its first unknown ID", f.entryCount)
	}
}

func TestStolenMembersCannotProveALoss(t *testing.T) {
	f := newUploadFixture(t)
	for _, count := range []int{lattice.Threshold - 1, lattice.Threshold} {
		f.presentID(protocol.CheckpointID{Sequence: 1}, 0, count)
		if isProved := f.state.round.chain.isLossProved(); isProved != (count == lattice.Threshold) {
			t.Errorf("isLossProved is %t after %d unknown IDs", isProved, count)
		}
	}
}
