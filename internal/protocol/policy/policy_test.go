package policy

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
	"testing"

	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/privacy"
)

func newRequest(t testing.TB, minRosterSize int) Request {
	t.Helper()
	defaultRecipe, err := models.NewRecipe(8, 240, 0)
	if err != nil {
		t.Fatal(err)
	}
	return Request{
		MinRosterSize:    minRosterSize,
		MaxRosterSize:    minRosterSize * 3 / 2,
		EligibleFraction: 1,
		Recipe:           defaultRecipe,
		ReceiptKey:       identity.NewSigner([32]byte{2}).GetPublicKey(),
		Sequence:         3,
		BudgetEpoch:      1,
	}
}

func newPolicy(t testing.TB, minRosterSize int) Policy {
	t.Helper()
	p, err := Plan(newRequest(t, minRosterSize))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestPlanDefaults(t *testing.T) {
	p := newPolicy(t, 28_000)
	if p.Epsilon != 4 || p.Delta != 1e-7 || p.MaxParticipations != 32 || p.MinUploadFraction != 0.7 ||
		math.Abs(p.NoiseMultiplier-15.64) > 0.005 || p.StolenKeyBound != 280 || p.MaxRound != 960 {
		t.Errorf("policy is %+v", p)
	}
	if p.Seed == newPolicy(t, 28_000).Seed {
		t.Error("two plans have the same seed")
	}
}

func TestPlanIsSafeAndLiveAtEveryFleetSize(t *testing.T) {
	for _, minRosterSize := range []int{240, 400, 450, 3_000, 28_000, 200_000} {
		for _, eligibleFraction := range []float64{1, 0.6, 0.05} {
			request := newRequest(t, minRosterSize)
			request.EligibleFraction = eligibleFraction
			p, err := Plan(request)
			if eligibleFraction*float64(minRosterSize) < 240 {
				expectError(t, err, "make more meters eligible")
				continue
			}
			if err != nil {
				t.Fatalf("roster %d, eligible fraction %v: %v", minRosterSize, eligibleFraction, err)
			}
			if shortfall := p.ComputeTicketShortfallProbability(minRosterSize, eligibleFraction); shortfall > 1e-7 {
				t.Errorf("roster %d: too few tickets with probability %g", minRosterSize, shortfall)
			}
			if p.StolenKeyBound++; p.StolenKeyBound <= minRosterSize/100 && p.Validate() == nil {
				t.Errorf("roster %d: the larger StolenKeyBound %d is safe too", minRosterSize, p.StolenKeyBound)
			}
		}
	}
}

func TestPlanFitsFromAPilotToAMillionMeters(t *testing.T) {
	for _, test := range []struct {
		rosterSize, parameterCount int
		isBoundLowered             bool
	}{{600, 0, false}, {40_000, 0, false}, {40_000, 45_000, false}, {300_000, 0, false}, {1_000_000, 0, true}} {
		request := newRequest(t, test.rosterSize*4/5)
		var err error
		if request.Recipe, err = models.NewRecipe(8, 240, test.parameterCount); err != nil {
			t.Fatal(err)
		}
		p, err := Plan(request)
		if err != nil || p.IsStolenKeyBoundLimitedByEncryption() != test.isBoundLowered || p.StolenKeyBound < test.rosterSize/400 {
			t.Errorf("%+v: StolenKeyBound is %d, with error %v", test, p.StolenKeyBound, err)
		}
	}
}

func TestPlanAddsNoiseWhereOneRoundWouldAmplifyTheFailures(t *testing.T) {
	request := newRequest(t, 3_000)
	request.Epsilon, request.MaxParticipations = 100, 1
	p, err := Plan(request)
	if err != nil {
		t.Fatal(err)
	}
	p.NoiseMultiplier = privacy.ComputeNoiseMultiplier(p.Epsilon, p.Delta, p.MaxParticipations)
	expectError(t, p.Validate(), "does not cover the failure")
}

func TestPlanExplainsTheRemedy(t *testing.T) {
	for expected, modify := range map[string]func(*Request){
		"raise min_roster_size to 4800":         func(r *Request) { r.EligibleFraction = 0.05 },
		"eligible_fraction is NaN":              func(r *Request) { r.EligibleFraction = math.NaN() },
		"eligible_fraction is 0":                func(r *Request) { r.EligibleFraction = 0 },
		"epsilon is -1":                         func(r *Request) { r.Epsilon = -1 },
		"delta is NaN":                          func(r *Request) { r.Delta = math.NaN() },
		"max_participations is -3":              func(r *Request) { r.MaxParticipations = -3 },
		"max_roster_size is 2999":               func(r *Request) { r.MaxRosterSize = 2999 },
		"slot_count is 0":                       func(r *Request) { r.Recipe.SlotCount = 0 },
		"too much noise for the validity proof": func(r *Request) { r.Epsilon = 0.2 },
		"lower stolen_key_bound":                func(r *Request) { r.Recipe.SlotCount, r.MinRosterSize, r.MaxRosterSize = 12, 28_000, 42_000 },
		"no noise makes":                        func(r *Request) { r.Epsilon = 0.02 },
		"does not cover the failure":            func(r *Request) { r.Delta = 1e-12 },
		"captures a committee or a range":       func(r *Request) { r.StolenKeyBound = new(500) },
		"leaves no honest meter":                func(r *Request) { r.StolenKeyBound, r.MinUploadFraction = new(30), 0.01 },
	} {
		request := newRequest(t, 3_000)
		modify(&request)
		_, err := Plan(request)
		expectError(t, err, expected)
	}
}

func TestValidateRefusesUnsafePolicies(t *testing.T) {
	valid := newPolicy(t, 28_000)
	for expected, modify := range map[string]func(*Policy){
		"epsilon is +Inf":                 func(p *Policy) { p.Epsilon = math.Inf(1) },
		"delta is 0.5":                    func(p *Policy) { p.Delta = 0.5 },
		"noise_multiplier is NaN":         func(p *Policy) { p.NoiseMultiplier = math.NaN() },
		"noise_multiplier is -16":         func(p *Policy) { p.NoiseMultiplier = -16 },
		"noise_multiplier 0 is too":       func(p *Policy) { p.NoiseMultiplier = 0 },
		"raise it to 15.":                 func(p *Policy) { p.NoiseMultiplier -= 0.001 },
		"for max_participations 33":       func(p *Policy) { p.MaxParticipations++ },
		"min_upload_fraction is 1.5":      func(p *Policy) { p.MinUploadFraction = 1.5 },
		"min_roster_size is 100":          func(p *Policy) { p.MinRosterSize = 100 },
		"min_eligible_count is 203":       func(p *Policy) { p.MinEligibleCount = 203 },
		"stolen_key_bound is -1":          func(p *Policy) { p.StolenKeyBound = -1 },
		"no secure encryption parameters": func(p *Policy) { p.MaxRosterSize, p.Recipe.SlotCount = 4_000_000, 64 },
		"max_round is 0":                  func(p *Policy) { p.MaxRound = 0 },
		"raise min_eligible_count":        func(p *Policy) { p.MinEligibleCount = 5_000 },
		"max_round 4294967295":            func(p *Policy) { p.MaxRound = math.MaxUint32 },
	} {
		p := valid
		modify(&p)
		expectError(t, p.Validate(), expected)
	}
}

// The expected values were computed with exact rational arithmetic.
func TestCaptureProbability(t *testing.T) {
	for _, test := range []struct {
		policy   Policy
		expected float64
	}{
		{Policy{MinEligibleCount: 28_000, StolenKeyBound: 500, MaxRound: 1}, 2.703644e-12},
		{Policy{MinEligibleCount: 11_200, StolenKeyBound: 500, MaxRound: 10}, 7.947811e-05},
		{Policy{MinEligibleCount: 340, StolenKeyBound: 18, MaxRound: 1}, 2.640829e-13}, // only a range can be captured
		{Policy{MinEligibleCount: 340, StolenKeyBound: 17, MaxRound: 1000}, 0},
	} {
		if actual := test.policy.ComputeCaptureProbability(); !(math.Abs(actual-test.expected) <= 1e-5*test.expected) {
			t.Errorf("%d stolen of %d: probability is %g, expected %g",
				test.policy.StolenKeyBound, test.policy.MinEligibleCount, actual, test.expected)
		}
	}
}

// Every index in [0, MinEligibleCount) is equally likely, so counting them gives exact probabilities.
func TestDrawRolePartitionsTheOutputs(t *testing.T) {
	for eligibleCount, expectedRangeCount := range map[int]int{204: 1, 267: 1, 268: 2, 28_000: MaxRangeCount} {
		p := Policy{MinEligibleCount: eligibleCount}
		counts := make(map[Role]int)
		for index := range eligibleCount {
			var output vrf.Output
			midpoint, _ := bits.Div64(uint64(index), 1<<63, uint64(eligibleCount))
			binary.BigEndian.PutUint64(output[:], midpoint)
			counts[p.DrawRole(output)]++
		}
		delete(counts, Role{})
		if p.GetRangeLimit() != expectedRangeCount || len(counts) != 1+expectedRangeCount {
			t.Errorf("%d eligible: RangeLimit is %d with %d roles, expected %d", eligibleCount, p.GetRangeLimit(), len(counts), expectedRangeCount)
		}
		if count := counts[Role{Kind: RoleKeyHolder}]; count != ExpectedKeyHolderCount {
			t.Errorf("%d eligible: %d key holders", eligibleCount, count)
		}
		for rangeIndex := range expectedRangeCount {
			if count := counts[Role{Kind: RoleVerifier, RangeIndex: rangeIndex}]; count != ExpectedVerifierCount {
				t.Errorf("%d eligible: %d verifiers of range %d", eligibleCount, count, rangeIndex)
			}
		}
	}
}

func TestSortitionInputIsUniquePerTaskAndRound(t *testing.T) {
	inputs := make(map[string]bool)
	for _, p := range []Policy{{}, {Sequence: 1}, {Seed: [32]byte{1}}} {
		inputs[string(p.GetSortitionInput(1))] = true
		inputs[string(p.GetSortitionInput(2))] = true
	}
	if len(inputs) != 6 {
		t.Errorf("%d distinct inputs, expected 6", len(inputs))
	}
}

func TestMeterEnrolledAfterThePolicyIsNotEligible(t *testing.T) {
	p := Policy{Sequence: 3}
	for credential, expected := range map[identity.Credential]bool{
		{Eligible: true}:                    true,
		{Eligible: true, FirstSequence: 3}:  true,
		{Eligible: true, FirstSequence: 4}:  false,
		{Eligible: false, FirstSequence: 3}: false,
	} {
		if actual := p.IsEligible(&credential); actual != expected {
			t.Errorf("Eligible %t, FirstSequence %d: IsEligible = %t", credential.Eligible, credential.FirstSequence, actual)
		}
	}
}
