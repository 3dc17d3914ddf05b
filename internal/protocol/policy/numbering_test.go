package policy

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func newNumberedPolicy(interval time.Duration, maxRound uint32) *Policy {
	return &Policy{SigningUnixNano: 1_800_000_000_999_999_999, DrawInterval: interval, MaxRound: maxRound}
}

// searchNextNumber is the reference for [Policy.ComputeNextNumber]. It returns 0 if no number is left.
func searchNextNumber(p *Policy, previous uint32, now time.Time) uint32 {
	for number := uint32(1); p.GetRoundTime(number).Before(p.GetEndTime().Add(time.Minute)); number++ {
		isLater := previous == 0 || p.GetRoundTime(number).After(p.GetRoundTime(previous)) && p.GetDraw(number) > p.GetDraw(previous)
		if isLater && p.GetRoundTime(number).Unix() >= now.Unix() && p.CheckNumber(number) == nil {
			return number
		}
	}
	return 0
}

func TestNextNumberMatchesAnExhaustiveSearch(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		p := newNumberedPolicy(time.Duration(1+random.IntN(12))*time.Second, 1+random.Uint32N(24))
		now := p.GetStartTime().Add(time.Duration(random.IntN(6000)-3000) * time.Millisecond)
		for previous := uint32(0); ; {
			number, err := p.ComputeNextNumber(previous, now)
			if expected := searchNextNumber(p, previous, now); number != expected || errors.Is(err, ErrDrawsExhausted) != (expected == 0) {
				t.Fatalf("%d draws of %v: the number after %d at %v is %d (error %v), expected %d", p.MaxRound, p.DrawInterval, previous, now, number, err, expected)
			} else if number == 0 {
				break
			}
			if count := p.CountDraws(p.GetRoundTime(number)); p.GetDraw(number) >= count {
				t.Fatalf("number %d has draw %d, but CountDraws is %d", number, p.GetDraw(number), count)
			}
			previous, now = number, p.GetRoundTime(number).Add(time.Duration(random.ExpFloat64()*float64(2*time.Second)))
		}
	}
}

// The capture probability counts MaxRound inputs.
func TestPermittedNumbersHaveMaxRoundSortitionInputs(t *testing.T) {
	t.Parallel()
	p, inputs := newNumberedPolicy(3*time.Second, 20), map[string]bool{}
	for number := range uint32(10_000) {
		if p.CheckNumber(number) == nil {
			inputs[string(p.GetSortitionInput(number))] = true
		}
	}
	if len(inputs) != int(p.MaxRound) {
		t.Errorf("the permitted numbers have %d inputs, expected %d", len(inputs), p.MaxRound)
	}
}

func TestNumbersAreLimitedTo32Bits(t *testing.T) {
	t.Parallel()
	p := newNumberedPolicy(MaxDrawInterval, math.MaxUint32)
	lastTime := p.GetEndTime().Add(-time.Nanosecond)
	if number, err := p.ComputeNumber(lastTime, DrawIndexCount-1); number != math.MaxUint32 || err != nil {
		t.Errorf("the last number is %d (error %v), expected 2^32 - 1", number, err)
	}
	for _, at := range []time.Time{{}, p.GetStartTime().Add(-time.Nanosecond), p.GetEndTime()} {
		_, err := p.ComputeNumber(at, 0)
		expectError(t, err, "has no round number")
	}
	if _, err := p.ComputeNextNumber(math.MaxUint32-DrawIndexCount+1, lastTime); !errors.Is(err, ErrDrawsExhausted) {
		t.Errorf("error after the last second is %v, expected ErrDrawsExhausted", err)
	}
}

func TestDefaultPaceSpreadsABudgetOver18Hours(t *testing.T) {
	t.Parallel()
	p, number := newPolicy(t, 28_000), uint32(0)
	for range p.MaxParticipations {
		var err error
		if number, err = p.ComputeNextNumber(number, p.GetStartTime()); err != nil {
			t.Fatal(err)
		}
	}
	if elapsed := p.GetRoundTime(number).Sub(p.GetStartTime()); elapsed < 18*time.Hour {
		t.Errorf("%d rounds take %v, expected at least 18h", p.MaxParticipations, elapsed)
	}
}

func TestPlannedDrawsLastForTheLease(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		roundCount                 int
		interval, expectedInterval time.Duration
		maxRound, expectedMaxRound uint32
	}{
		{240, 0, 45 * time.Minute, 0, 960},
		{8, 0, 3 * time.Hour, 0, 240},
		{240, 10 * time.Minute, 10 * time.Minute, 0, 4320},
		{240, 0, 9 * time.Minute, 5000, 5000},
		{240, 0, 3 * time.Hour, 16, 16},
	} {
		training := newPolicy(t, 450).Recipe
		training.RoundCount, training.SharedRoundCount = test.roundCount, 2
		p, err := Plan(Request{MinRosterSize: 450, MaxRosterSize: 900, EligibleFraction: 1, Recipe: training, DrawInterval: test.interval, MaxRound: test.maxRound})
		if err != nil || p.DrawInterval != test.expectedInterval || p.MaxRound != test.expectedMaxRound {
			t.Errorf("%+v: planned %d draws of %v (error %v)", test, p.MaxRound, p.DrawInterval, err)
		}
	}
}

func TestInvalidDrawIntervalIsRefused(t *testing.T) {
	t.Parallel()
	p := newPolicy(t, 450)
	for _, p.DrawInterval = range []time.Duration{-time.Second, 0, 1500 * time.Millisecond, MaxDrawInterval + time.Second} {
		expectError(t, p.Validate(), "draw_interval is "+p.DrawInterval.String())
	}
}
