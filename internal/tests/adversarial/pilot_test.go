package adversarial

import (
	"crypto/sha256"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

func newRegistry(t *testing.T) (*authority.Authority, *authority.Registry) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "authority")
	issuer, err := authority.Create(directory)
	requireNoError(t, err)
	registry, err := authority.OpenRegistry(directory)
	requireNoError(t, err)
	t.Cleanup(func() { registry.Close() })
	return issuer, registry
}

func enrollBatch(t *testing.T, registry *authority.Registry, firstID identity.MeterID, meterCount int) (batch []enrollee) {
	t.Helper()
	var requests []authority.Enrollment
	for offset := range identity.MeterID(meterCount) {
		keys := identity.NewMeterKeys(newSeed())
		batch = append(batch, enrollee{keys: keys})
		requests = append(requests, authority.Enrollment{MeterID: firstID + offset, Keys: keys.GetPublicKeys(), Eligible: true})
	}
	credentials, err := registry.Enroll(requests)
	requireNoError(t, err)
	for index, credential := range credentials {
		batch[index].credential = credential
	}
	return batch
}

// certifyWithStolenKeys opens a round of task in which the stolen keys hold a quorum of tickets and the target
// has no role, and lets them certify a key that the server has generated.
func (s *script) certifyWithStolenKeys(task *policy.Task, stolen []enrollee, targetMeterID enrollee) {
	var ticketHolders []enrollee
	for number := uint32(0); len(ticketHolders) < policy.Quorum || targetMeterID.drawRole(s.round) != (policy.Role{}); {
		var err error
		number, err = task.Policy.ComputeNextNumber(number, time.Now())
		requireNoError(s.t, err)
		s.openRound(task, number)
		ticketHolders = slices.DeleteFunc(slices.Clone(stolen), func(e enrollee) bool { return e.drawRole(s.round) != protocol.KeyHolderRole })
	}
	time.Sleep(time.Until(task.Policy.GetRoundTime(s.round.ID.GetNumber())))
	parameters, err := s.round.DeriveParameters(task.Policy.MaxRosterSize)
	requireNoError(s.t, err)
	publicKey := slices.Concat(latticetest.NewCommittee(s.t, parameters).EncodedPublicKey, countstest.NewCommittee(s.round.GetSlotCount()).PublicKey)
	s.key = protocol.RoundKey{PublicKey: publicKey, Certificate: protocol.Certificate{
		PublicKeyHash: sha256.Sum256(publicKey), BundleDigest: s.bundle.ComputeDigest(), RosterSize: task.Policy.MaxRosterSize,
	}}
	for _, holder := range ticketHolders[:policy.Quorum] {
		s.key.Confirmations = append(s.key.Confirmations, s.newConfirmation(holder))
	}
}

// The fleet is enrolled before the pilot, and 154 of its keys are stolen, which a production task tolerates.
// The server replays the pilot's task, under which those keys fill a committee, to a meter at its first boot.
func TestServerReplaysPilotTask(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	const fleetSize, stolenKeyCount, targetID = 40_000, 154, 154
	issuer, registry := newRegistry(t)
	meters := enrollBatch(t, registry, 0, fleetSize)[:targetID+1]
	training, err := models.NewRecipe(8, 240, 0)
	requireNoError(t, err)
	planned, err := policy.Plan(policy.Request{MinRosterSize: 450, MaxRosterSize: 900, EligibleFraction: 1, Recipe: training})
	requireNoError(t, err)
	if _, err := registry.StartTask(planned, authority.TaskOptions{}); !errors.Is(err, authority.ErrPopulationTooLarge) {
		t.Fatalf("error is %v, expected the authority to refuse a pilot for the whole fleet", err)
	}

	for _, test := range []struct {
		name        string
		pilotMeters policy.MeterRange
		isStripped  bool
		refusal     string
	}{
		{"the pilot names the stolen keys and the target", policy.MeterRange{First: 0, Last: 899}, false, ""},
		{"the target is outside", policy.MeterRange{First: 0, Last: targetID - 1}, false, "does not name meter 154"},
		{"the stolen keys are outside", policy.MeterRange{First: targetID, Last: 899}, false, "is a pilot that does not name"},
		{"the server removes the ranges", policy.MeterRange{First: 1000, Last: 1899}, true, "not signed by authority"},
	} {
		t.Run(test.name, func(t *testing.T) {
			start := &snapshot{
				fleet:      &fleet{authority: issuer, receiptSigner: identity.NewSigner(newSeed()), meters: meters},
				transcript: newTranscript(), plaintexts: map[identity.MeterID]plaintext{},
			}
			for range meters {
				start.disks = append(start.disks, new(store.Memory))
			}
			task, err := registry.StartTask(planned, authority.TaskOptions{PilotMeters: []policy.MeterRange{test.pilotMeters}})
			requireNoError(t, err)
			if test.isStripped {
				task.PilotMeters = nil
			}
			start.resume(t, func(s *script) {
				s.certifyWithStolenKeys(task, meters[:stolenKeyCount], meters[targetID])
				// The first case is the control: that pilot has far more stolen keys than its own bound.
				if isObtained, err := s.requestUpload(targetID); isObtained != (test.refusal == "") {
					s.t.Errorf("the meter uploaded: %v, with error %v; expected the refusal %q", isObtained, err, test.refusal)
				} else if !isObtained {
					s.checkRefusal(err, test.refusal)
				}
			})
		})
	}
}

// A server verifies the check-in, and a verifier the record. Outsiders would add no noise to a pilot's totals.
func TestOutsiderIsNotCounted(t *testing.T) {
	t.Parallel()
	_, registry := newRegistry(t)
	meters := enrollBatch(t, registry, 0, 2)
	task, err := registry.StartTask(newFleet(t).signTask(t, 1).Policy, authority.TaskOptions{
		PilotMeters: []policy.MeterRange{{First: 1, Last: 100}},
	})
	requireNoError(t, err)
	afterOutgrowing := enrollBatch(t, registry, 2, 3)[0]
	round, err := protocol.NewRound(protocol.NewRoundID(task.Policy.Sequence, 1), task, registry.GetTrust().GetKey())
	requireNoError(t, err)
	parameters, err := round.DeriveHeaderParameters()
	requireNoError(t, err)
	key := protocol.RoundKey{PublicKey: countstest.NewCommittee(round.GetSlotCount()).PublicKey}
	key.Certificate = protocol.Certificate{RosterSize: task.Policy.MaxRosterSize, PublicKeyHash: sha256.Sum256(key.PublicKey)}
	for refusal, signer := range map[string]enrollee{"": meters[1], "does not name meter 0": meters[0], "is older than": afterOutgrowing} {
		checkIn := &protocol.CheckIn{Credential: signer.credential, Signature: signer.keys.Signer.Sign(round.HashCheckIn(wire.Digest{}))}
		record := new(signer.newRecord(round, &key, forgeZero(parameters)))
		verifier, err := round.NewRangeVerifier(0)
		requireNoError(t, err)
		rangeErr := verifier.AddPage(&protocol.RangePage{
			RangeHeader: protocol.RangeHeader{CertificateDigest: round.HashCertificate(&key.Certificate), RangeCount: 1, EntryCount: 1},
			Key:         &key,
			Entries:     []protocol.RangeEntry{{RosterEntry: protocol.RosterEntry{Credential: signer.credential, Record: record}}},
		}, true)
		for _, err := range []error{round.VerifyCheckIn(checkIn), rangeErr} {
			if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
				t.Errorf("meter %d: error is %v, expected %q", signer.credential.MeterID, err, refusal)
			}
		}
	}
}
