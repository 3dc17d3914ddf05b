package keyholder

import (
	"bytes"
	"errors"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine/machinetest"
)

// faultyStore fails a tenth of its saves, half of them after the value has become durable.
type faultyStore struct {
	*store.Memory
	random machinetest.Random
}

func (s *faultyStore) Save(name string, value []byte) error {
	draw := s.random.Float64()
	if draw > 0.05 {
		machinetest.RequireNoError(s.Memory.Save(name, value))
	}
	if draw < 0.1 {
		return errors.New("injected save failure")
	}
	return nil
}

// simulatedHolder is one member under a coordinator that asks for conflicting decisions.
type simulatedHolder struct {
	storage *faultyStore
	backup  *store.Memory
	state   *State
	// sent holds the digests, 1 or 2, that the member has acted on, as bits by round and decision.
	sent map[protocol.RoundID]*[decisionCount]uint8
}

func (h *simulatedHolder) reboot() {
	var err error
	h.state, err = LoadState(h.storage)
	machinetest.RequireNoError(err)
}

// serveRequest takes one decision. A member deals and signs only with the seed that its ticket fixed,
// so a rollback to before the ticket ends its service.
func (h *simulatedHolder) serveRequest(round protocol.RoundID, decision Decision, choice uint8) {
	digest := wire.Digest{choice}
	if !h.state.IsActive(round) || decision == DecisionCertificate && h.state.SetKeyShare(digest, []byte{choice}) != nil {
		return
	}
	if h.state.Decide(decision, digest) == nil {
		h.sent[round][decision] |= choice
	}
	if signed := h.state.decisions[DecisionCertificate]; signed != (wire.Digest{}) {
		machinetest.Require(bytes.Equal(h.state.keyShare, signed[:1]), "the share of a signed certificate was replaced")
	}
}

// runSchedule returns the number of decisions for which two different digests each got a quorum. The
// coordinator asks half of the intact members for each digest first, which is its best strategy.
func runSchedule(random machinetest.Random, coverage machinetest.Coverage, rollbackCount int) (conflictCount int) {
	const roundCount = 2
	var voteCounts [roundCount + 1][decisionCount][2]int
	for index := range lattice.CommitteeSize {
		h := &simulatedHolder{storage: &faultyStore{new(store.Memory), random}, sent: map[protocol.RoundID]*[decisionCount]uint8{}}
		h.reboot()
		for round := protocol.RoundID(1); round <= roundCount; round++ {
			h.sent[round] = new([decisionCount]uint8)
			h.serveRound(random, coverage, round, uint8(1+index%2), index < rollbackCount)
		}
		for round, sent := range h.sent {
			for decision, choices := range sent {
				machinetest.Require(choices != 3 || index < rollbackCount, "member %d has two %ss in round %d", index, decisionNames[decision], round)
				voteCounts[round][decision][0] += int(choices & 1)
				voteCounts[round][decision][1] += int(choices >> 1)
			}
		}
	}
	for _, byDecision := range voteCounts {
		for _, counts := range byDecision {
			if min(counts[0], counts[1]) >= policy.Quorum {
				conflictCount++
			}
		}
	}
	return conflictCount
}

func (h *simulatedHolder) serveRound(random machinetest.Random, coverage machinetest.Coverage, round protocol.RoundID, preferred uint8, canRollBack bool) {
	for h.state.Begin(round, keyshare.Seed{1}, policy.DefaultShareLifetime) != nil {
		coverage["failed saves"]++
	}
	h.backup = h.storage.Clone()
	for _, choice := range []uint8{preferred, 3 - preferred} {
		for range 6 {
			switch draw := random.Float64(); {
			case draw < 0.2:
				h.reboot()
			case draw < 0.3: // a replayed announcement
				_ = h.state.Begin(round-protocol.RoundID(random.IntN(2)), keyshare.Seed{2}, policy.DefaultShareLifetime)
			case draw < 0.4 && choice != preferred && !canRollBack: // a false end of the round
				_ = h.state.EraseThrough(round)
			default:
				for decision := range decisionCount {
					h.serveRequest(round, decision, choice)
				}
			}
		}
		if canRollBack {
			h.storage.Memory = h.backup.Clone()
			h.reboot()
			coverage["rollbacks"]++
		}
	}
}

func TestSimulation(t *testing.T) {
	machinetest.RunSeeds(t, func(random machinetest.Random, coverage machinetest.Coverage) {
		rollbackCount := min(random.IntN(2*lattice.Threshold), lattice.Threshold-1)
		machinetest.Require(runSchedule(random, coverage, rollbackCount) == 0, "two quorums conflict with %d disks rolled back", rollbackCount)
	}, "failed saves", "rollbacks")
}

func TestTwentyRollbacksAllowConflictingQuorums(t *testing.T) {
	if runSchedule(machinetest.NewRandom(0), machinetest.Coverage{}, lattice.Threshold) == 0 {
		t.Error("the schedule found no conflict, so it cannot show that 19 rollbacks are safe")
	}
}

func TestErasureRemovesSecretsFromTheStore(t *testing.T) {
	storage, secret := new(store.Memory), bytes.Repeat([]byte{0xA5}, 32)
	state, err := LoadState(storage)
	if err = errors.Join(err, state.Begin(2, keyshare.Seed(secret), policy.DefaultShareLifetime), state.SetKeyShare(wire.Digest{1}, bytes.Clone(secret)), state.EraseThrough(1)); err != nil || !state.IsActive(2) {
		t.Fatalf("round 2 is not active after round 1 was erased; error is %v", err)
	}
	err = errors.Join(state.EraseThrough(2), state.Begin(2, keyshare.Seed(secret), policy.DefaultShareLifetime))
	if stored, _ := storage.Load(stateName); err != nil || state.IsActive(2) || bytes.Contains(stored, secret) {
		t.Errorf("the erased state is %x, with error %v", stored, err)
	}
}

func FuzzLoadState(f *testing.F) {
	f.Add(wire.Marshal(&storedState{round: 7, seed: new(keyshare.Seed), keyShare: []byte{1, 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		storage := new(store.Memory)
		_ = storage.Save(stateName, data) // never fails
		state, err := LoadState(storage)
		if err != nil || data == nil {
			return
		}
		err = state.replace(*state)
		if saved, _ := storage.Load(stateName); err != nil || data[0] == saved[0] && !bytes.Equal(saved, data) {
			t.Errorf("state %x is saved as %x, with error %v", data, saved, err)
		}
	})
}
