package vectors

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/countkey"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/privacy"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
)

const (
	contributorID  = 20000
	outsiderID     = 10000 // the first ID that the task does not name
	revokedMeterID = 5000  // the first of revokedMeterCount consecutive IDs
	// revokedMeterCount is enough for one of them to draw the key holder role.
	revokedMeterCount = 8
	rosterSize        = 400
)

// fixture is one round, derived from fixed seeds.
type fixture struct {
	authority, receiptSigner *identity.Signer

	round      *protocol.Round
	bundle     *protocol.Bundle
	parameters *lattice.Parameters
	committee  *latticetest.Committee
	countKey   []byte
	roundKey   *protocol.RoundKey
	keyHolders []meter // a quorum

	contributor meter
	encryption  *encryption
	checkIn     *protocol.CheckIn
	record      *protocol.Record
	receipt     *protocol.Receipt
}

type meter struct {
	seed       [32]byte
	keys       *identity.MeterKeys
	credential identity.Credential
}

func deriveSeed(name string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "test vectors/%s/%d", name, index))
}

// drawFloats returns count multiples of step from -128 to 127 steps. step is a power of two, so
// they are equal on every platform.
func drawFloats(name string, count int, step float32) []float32 {
	stream, values := keystream.New(deriveSeed(name, 0)), make([]float32, count)
	for index := range values {
		values[index] = float32(int8(stream.Next(1)[0])) * step
	}
	return values
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{authority: identity.NewSigner(deriveSeed("authority", 0)), receiptSigner: identity.NewSigner(deriveSeed("receipt", 0))}
	// Not the default recipe, whose tuning is no format change. The dimension spans two body blocks,
	// and three slots are the fewest that have a common key.
	schedule := recipe.Recipe{
		Kind: recipe.Training, Model: models.Parameters{HiddenCount: 9, ContextCount: 65, LocalRate: 0.1}.DescribeModel(), MetricCount: 1,
		SlotCount: 3, RoundCount: 20, SharedRoundCount: 6,
		SharedRate: 0.04, GroupRate: 0.02, Momentum: 0.8, WeightLimit: 64, WeightDecay: 0.1,
	}
	schedule.SignatureCount = 0
	task := &policy.Task{
		Policy: policy.Policy{
			Sequence: 3, BudgetEpoch: 1, MinRevocationSequence: 2, Seed: deriveSeed("policy", 0), Recipe: schedule,
			Epsilon: 4, Delta: 1e-7, NoiseMultiplier: privacy.ComputeNoiseMultiplier(4, 1e-7, 32), MinUploadFraction: 0.7, MaxParticipations: 32,
			MinRosterSize: 300, MaxRosterSize: 1500, MinEligibleCount: 300, StolenKeyBound: 3, MaxRound: 80, DrawInterval: 45 * time.Minute,
			ShareLifetime: policy.DefaultShareLifetime, SigningUnixNano: 1_800_000_000_000_000_000,
			ReceiptKey: f.receiptSigner.GetPublicKey(),
		},
		Revocations: policy.Revocations{Sequence: 2},
		Lease:       policy.Lease{ExpiryUnix: 4_000_000_000, Addresses: []string{"192.0.2.1:7400", "[2001:db8::1]:7400", "a.example:7400", "c.example:7400"}},
		PilotMeters: policy.MeterRanges{{First: 0, Last: outsiderID - 1}, {First: contributorID, Last: contributorID}},
		Chain: policy.Chain{
			SigningUnixNano: 1_800_000_060_000_000_000, OverrideUnixNano: 1_700_000_000_000_000_000, OmittedUnixNano: 1_750_000_000_000_000_000,
			Ancestors: []policy.Ancestor{{ID: deriveSeed("ancestor", 0), SigningUnixNano: 1_800_000_000_000_000_000}},
		},
	}
	for index := range identity.MeterID(revokedMeterCount) {
		task.Revocations.MeterIDs = append(task.Revocations.MeterIDs, revokedMeterID+index)
	}
	task.Sign(f.authority)
	const roundNumber = policy.DrawIndexCount*8105 + 4 // draw 7, in the fourth interval
	var err error
	f.round, err = protocol.NewRound(protocol.NewRoundID(task.Policy.Sequence, roundNumber), task, f.authority.GetPublicKey())
	requireNoError(t, err)
	f.parameters, err = f.round.DeriveParameters(rosterSize)
	requireNoError(t, err)
	f.bundle = newBundle(f.round)
	f.committee = newCommittee(t, f.parameters)
	f.countKey, err = counts.CombinePublicKey(schedule.SlotCount, listCountCommitments(schedule.SlotCount))
	requireNoError(t, err)
	f.certifyKey()
	f.contribute(t)
	return f
}

func (f *fixture) enrollMeter(meterID identity.MeterID, isEligible bool, firstSequence uint32) meter {
	m := meter{seed: deriveSeed("meter", int(meterID))}
	m.keys = identity.NewMeterKeys(m.seed)
	m.credential = identity.Credential{
		MeterID: meterID, SigningKey: m.keys.Signer.GetPublicKey(), VRFKey: m.keys.VRF.GetPublicKey(),
		Eligible: isEligible, FirstSequence: firstSequence,
	}
	m.credential.Signature = f.authority.Sign(m.credential.ComputeDigest())
	return m
}

// findMeter returns the first eligible meter from firstID on that draws role.
func (f *fixture) findMeter(firstID identity.MeterID, role policy.Role) meter {
	taskPolicy := &f.round.Task.Policy
	for meterID := firstID; ; meterID++ {
		m := f.enrollMeter(meterID, true, 1)
		if taskPolicy.DrawRole(m.keys.VRF.Evaluate(taskPolicy.GetSortitionInput(f.round.ID.GetNumber()))) == role {
			return m
		}
	}
}

func (f *fixture) collectVotes(digest wire.Digest) (votes []protocol.Vote) {
	for _, m := range f.keyHolders {
		votes = append(votes, f.round.NewVote(m.keys, m.credential, digest))
	}
	return votes
}

func newBundle(round *protocol.Round) *protocol.Bundle {
	set, r := new(weights.Set), round.Task.Policy.Recipe
	for slot := range r.SlotCount {
		set.Models = append(set.Models, drawFloats(fmt.Sprint("weights ", slot), r.WeightCount, 1.0/256))
	}
	series := weather.NewSeriesFromHourly(time.Date(2026, time.January, 31, 0, 0, 0, 0, time.UTC), drawFloats("temperature", 3*24, 0.25), nil)
	return &protocol.Bundle{Version: round.ID, Step: 6, Models: set.Encode(), PublicData: series.Encode()}
}

// newCommittee is [latticetest.NewCommittee] with fixed seeds.
func newCommittee(t *testing.T, p *lattice.Parameters) *latticetest.Committee {
	var dealers []*keyshare.Secrets
	for dealerIndex := range lattice.Threshold {
		dealers = append(dealers, keyshare.SampleSecrets(p, new(keyshare.Seed(deriveSeed("dealer", dealerIndex)))))
	}
	return latticetest.NewCommitteeFromSecrets(t, p, dealers)
}

func listCountCommitments(slotCount int) (commitments [][]byte) {
	for dealerIndex := range lattice.Threshold {
		commitments = append(commitments, countkey.NewDeal(slotCount, deriveSeed("count dealer", dealerIndex)).ComputeCommitment())
	}
	return commitments
}

func (f *fixture) certifyKey() {
	for nextID := identity.MeterID(1); len(f.keyHolders) < policy.Quorum; {
		m := f.findMeter(nextID, protocol.KeyHolderRole)
		f.keyHolders, nextID = append(f.keyHolders, m), m.credential.MeterID+1
	}
	publicKey := slices.Concat(f.committee.EncodedPublicKey, f.countKey)
	f.roundKey = &protocol.RoundKey{
		PublicKey: publicKey,
		Certificate: protocol.Certificate{
			CommitteeDigest: deriveSeed("committee", 0), DealsDigest: deriveSeed("deals", 0),
			PublicKeyHash: sha256.Sum256(publicKey), BundleDigest: f.bundle.ComputeDigest(), RosterSize: rosterSize,
		},
	}
	f.confirmKey(f.roundKey)
}

func (f *fixture) confirmKey(key *protocol.RoundKey) {
	key.Confirmations = f.collectVotes(f.round.HashConfirmation(f.round.HashCertificate(&key.Certificate)))[:policy.ConfirmationQuorum]
}

func (f *fixture) hashCertificate() wire.Digest {
	return f.round.HashCertificate(&f.roundKey.Certificate)
}

func (f *fixture) contribute(t *testing.T) {
	f.contributor = f.enrollMeter(contributorID, false, 1)
	f.encryption = f.newEncryption(t)
	signer, ciphertext := f.contributor.keys.Signer, f.encryption.ciphertext
	f.record = new(uploadtest.NewRecord(f.round, f.roundKey, contributorID, signer, ciphertext, f.encryption.noisedCounts))
	commitment := f.round.HashCommitment(contributorID, f.record.HeaderHash)
	f.checkIn = &protocol.CheckIn{Credential: f.contributor.credential, Commitment: commitment, Signature: signer.Sign(f.round.HashCheckIn(commitment))}
	f.receipt = f.record.NewReceipt(f.round.ID)
	f.receipt.Signature = f.receiptSigner.Sign(f.receipt.ComputeDigest())
}
