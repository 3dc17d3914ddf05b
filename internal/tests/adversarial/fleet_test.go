package adversarial

import (
	"crypto/rand"
	"slices"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// The scripted fleet has a group that passes the gate, one that is a single meter short of the floor
// and an empty one. The stolen meters follow the honest ones.
const (
	largeSlot, thinSlot, emptySlot = 0, 1, 2
	slotCount                      = 3

	largeGroupSize, thinGroupSize = 280, 199
	honestCount                   = largeGroupSize + thinGroupSize

	// Each stolen meter commits to the ciphertext that its name describes.
	zeroMeter, constantMeter, countsMeter identity.MeterID = honestCount, honestCount + 1, honestCount + 2

	rosterSize = honestCount + 3
	rangeCount = 2
)

// enrollee holds a meter's keys. A test signs with them only if the meter counts as stolen.
type enrollee struct {
	keys       *identity.MeterKeys
	credential identity.Credential
}

func newSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

func enroll(issuer *authority.Authority, meterID identity.MeterID, isEligible bool) enrollee {
	keys := identity.NewMeterKeys(newSeed())
	return enrollee{keys, issuer.Enroll(meterID, keys.GetPublicKeys(), isEligible)}
}

func (e enrollee) drawRole(round *protocol.Round) policy.Role {
	taskPolicy := &round.Task.Policy
	return taskPolicy.DrawRole(e.keys.VRF.Evaluate(taskPolicy.GetSortitionInput(round.ID.GetNumber())))
}

func (e enrollee) newVote(round *protocol.Round, digest wire.Digest) protocol.Vote {
	return round.NewVote(e.keys, e.credential, digest)
}

// fleet is the immutable part of a scripted deployment.
type fleet struct {
	authority     *authority.Authority
	receiptSigner *identity.Signer
	meters        []enrollee // by meter ID
}

func newFleet(t *testing.T) *fleet {
	t.Helper()
	f := &fleet{authority: newAuthority(t), receiptSigner: identity.NewSigner(newSeed())}
	for meterID := range identity.MeterID(rosterSize) {
		f.meters = append(f.meters, enroll(f.authority, meterID, true))
	}
	return f
}

func newAuthority(t *testing.T) *authority.Authority {
	t.Helper()
	issuer, err := authority.New()
	requireNoError(t, err)
	return issuer
}

// signTask returns a task whose release threshold is about 225 meters.
func (f *fleet) signTask(t *testing.T, sequence uint32) *policy.Task {
	t.Helper()
	training, err := models.NewRecipe(slotCount, 8, 1000)
	requireNoError(t, err)
	planned, err := policy.Plan(policy.Request{
		MinRosterSize: rosterSize, MaxRosterSize: 2 * rosterSize, EligibleFraction: 1,
		Recipe: training, ReceiptKey: f.receiptSigner.GetPublicKey(), Sequence: sequence,
		Epsilon: 8, MaxParticipations: 4,
	})
	requireNoError(t, err)
	task, err := f.authority.SignPolicy(planned, retiredAddress)
	requireNoError(t, err)
	return task
}

// listMeters returns the honest meters that draw role in round.
func (f *fleet) listMeters(round *protocol.Round, role policy.Role) []identity.MeterID {
	return slices.DeleteFunc(listHonestMeters(), func(meterID identity.MeterID) bool {
		return f.meters[meterID].drawRole(round) != role
	})
}

func listHonestMeters() (meterIDs []identity.MeterID) {
	for meterID := range identity.MeterID(honestCount) {
		meterIDs = append(meterIDs, meterID)
	}
	return meterIDs
}

func getSlot(meterID identity.MeterID) int {
	if meterID < largeGroupSize {
		return largeSlot
	}
	return thinSlot
}

// enrollKeyHolder generates keys until they draw the key holder role in round.
func enrollKeyHolder(issuer *authority.Authority, round *protocol.Round, isEligible bool) enrollee {
	for {
		if candidate := enroll(issuer, rosterSize, isEligible); candidate.drawRole(round) == protocol.KeyHolderRole {
			return candidate
		}
	}
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs further rounds, which take minutes under the race detector")
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func decode[T any, P wire.Pointer[T]](t *testing.T, encoded []byte) T {
	t.Helper()
	var message T
	requireNoError(t, wire.Unmarshal(encoded, P(&message)))
	return message
}

// cloneMessage returns a deep copy.
func cloneMessage[T any, P wire.Pointer[T]](t *testing.T, message P) T {
	t.Helper()
	return decode[T, P](t, wire.Marshal(message))
}
