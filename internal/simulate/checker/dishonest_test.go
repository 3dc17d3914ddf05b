package checker

import (
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/simulate/history"
)

// editContributions edits the first count contributions to slot.
func (f *fixture) editContributions(slot, count int, edit func(*history.Contribution)) {
	for _, record := range f.load {
		if c := record.Contribution; c != nil && c.Slot == slot && count > 0 {
			edit(c)
			count--
		}
	}
}

// inflateThinSlot makes count meters of slot 0 dishonest, each with meterCount in the count of slot 1.
func (f *fixture) inflateThinSlot(count int, meterCount float64) {
	f.editContributions(0, count, func(c *history.Contribution) {
		c.Dishonesty, c.Weight, c.Counts[1] = "at_bound", 0, int32(meterCount*float64(f.parameters.GetClipNorm()))
	})
}

func TestVerdictsWithDishonestMeters(t *testing.T) {
	releaseThinSlot := func(dishonestCount int, meterCount float64) func(*fixture) {
		return func(f *fixture) {
			f.inflateThinSlot(dishonestCount, meterCount)
			f.result.Totals[1].Values = []int32{1}
		}
	}
	for _, test := range []struct {
		name, check, message string // no message: no violation
		tamper               func(*fixture)
	}{
		{"invalid upload", "receipts", "receipt for an invalid upload (garbage)", func(f *fixture) {
			f.editContributions(0, 1, func(c *history.Contribution) { c.Dishonesty, c.IsInvalid = "garbage", true })
		}},
		{"199 distinct meters", "thin-slots", "from 150 contributors", releaseThinSlot(49, 2)},
		{"counts within the allowance", "thin-slots", "from 150 contributors", releaseThinSlot(50, 1)},
		{"200 distinct meters", "thin-slots", "", releaseThinSlot(50, 1.5)},
		{"large values hide no missing noise", "noise", "0.0 on its values", func(f *fixture) {
			f.editContributions(0, fixtureMeterCount, func(c *history.Contribution) { c.Unrounded[1] = history.Projection{} })
			f.editContributions(1, fixtureMeterCount, func(c *history.Contribution) { c.Dishonesty, c.Unrounded[1][0] = "at_bound", 1<<40 })
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			test.tamper(f)
			report, err := Check(f.write(t))
			failOnError(t, err)
			examples := strings.Join(report.Findings[slices.Index(ListCheckNames(), test.check)].Examples, "\n")
			if !strings.Contains(examples, test.message) || (examples == "") != (test.message == "") {
				t.Errorf("violations = %q, expected %q", examples, test.message)
			}
		})
	}
}

func TestGateThresholdAllowsForInflatedCounts(t *testing.T) {
	f := newFixture(t)
	paths, err := groupParts(f.write(t))
	failOnError(t, err)
	r, err := loadRun(paths[0])
	failOnError(t, err)
	current := r.rounds[0]
	current.policy.StolenKeyBound = 100
	allowance := current.computeInflationAllowance()
	if allowance < 20 {
		t.Fatalf("the allowance for 100 stolen keys is %.1f meters", allowance)
	}
	// This count passes the gate without the allowance, and fails it with the allowance.
	current.slots[0].noisedCount = int64((f.parameters.ReleaseThreshold(fixtureMeterCount) + allowance/2) * float64(f.parameters.GetClipNorm()))
	var finding Finding
	if checkGate(current, &finding); !strings.Contains(strings.Join(finding.Examples, "\n"), "but passed is true") {
		t.Errorf("violations = %q", finding.Examples)
	}
}
